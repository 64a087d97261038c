#include "controller/services/hitting_set.h"

#include <gtest/gtest.h>

namespace evac::hitting_set_test {
namespace {

TEST(HittingSetTest, OmitsTheMostFrequentNameIfThatGivesFewerNames) {
  const std::set<NameSet> sets = {{"hub", "a"}, {"hub", "b"}, {"hub", "c"},
                                  {"a", "x"},   {"b", "y"},   {"c", "z"}};
  EXPECT_EQ(find_hitting_set(sets), (NameSet{"a", "b", "c"}));
}

TEST(HittingSetTest, IncludesEveryNameWithoutAnAlternative) {
  EXPECT_EQ(find_hitting_set({{"a"}, {"b"}}), (NameSet{"a", "b"}));
  EXPECT_EQ(find_hitting_set({}), NameSet());
}

TEST(HittingSetTest, ChoosesTheSmallerOfTwoLargeRacks) {
  NameSet small_rack;
  for (int index = 0; index < 12; ++index) small_rack.insert("small-" + std::to_string(index));
  std::set<NameSet> sets;
  for (int index = 0; index < 20; ++index) {
    for (const std::string& name : small_rack)
      sets.insert({name, "large-" + std::to_string(index)});
  }
  EXPECT_EQ(find_hitting_set(sets), small_rack);
}

}  // namespace
}  // namespace evac::hitting_set_test
