#include "config/json_depth.h"

#include <gtest/gtest.h>

namespace evac::json_depth_test {
namespace {

std::string nest_arrays(size_t depth) { return std::string(depth, '[') + std::string(depth, ']'); }

TEST(JsonDepthTest, RefusesOnlyNestingAboveTheLimit) {
  EXPECT_TRUE(check_json_depth(nest_arrays(kMaximumJsonDepth)));
  EXPECT_TRUE(check_json_depth("[" + nest_arrays(31) + "," + nest_arrays(31) + "]"));
  EXPECT_FALSE(check_json_depth(R"({"a":)" + nest_arrays(kMaximumJsonDepth) + "}"));
}

TEST(JsonDepthTest, IgnoresBracketsInStrings) {
  EXPECT_TRUE(check_json_depth(R"(["\")" + nest_arrays(100) + R"("])"));
  EXPECT_FALSE(check_json_depth(R"(["]]\\",)" + nest_arrays(kMaximumJsonDepth) + "]"));
}

}  // namespace
}  // namespace evac::json_depth_test
