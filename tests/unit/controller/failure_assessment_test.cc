#include "controller/fleet/failure_assessment.h"

#include <gmock/gmock.h>

#include "support/fleet_fixture.h"

namespace evac::failure_assessment_test {
namespace {

class FailureAssessmentTest : public FleetFixture {
 protected:
  FailureAssessmentTest() {
    add_disks(4);
    add_extents(make_set(1, 2, 3));
  }

  std::string get_refusal(const std::set<DiskId>& disks) {
    const Result<void> result = check_safe_to_fail(fleet, get_map(), disks);
    return result ? "" : result.error().message;
  }
};

TEST_F(FailureAssessmentTest, RefusesToGiveUpTheLastCopy) {
  for (const uint32_t number : {1, 2}) set_presence(number, DiskPresence::offline);
  EXPECT_EQ(get_refusal({DiskId{1}, DiskId{2}}), "");
  set_presence(3, DiskPresence::offline);
  EXPECT_THAT(
      get_refusal({DiskId{1}, DiskId{2}, DiskId{3}}),
      testing::HasSubstr("1 extents of the volumes volume have data without a running copy"));
}

TEST_F(FailureAssessmentTest, RefusesBesideOfflineMemberThatIsNotNamed) {
  for (const uint32_t number : {1, 4}) set_presence(number, DiskPresence::offline);
  EXPECT_EQ(get_refusal({DiskId{1}}), "");
  set_presence(2, DiskPresence::offline);
  EXPECT_THAT(get_refusal({DiskId{1}}), testing::HasSubstr("does not name (disk-2 on server-2)"));
}

}  // namespace
}  // namespace evac::failure_assessment_test
