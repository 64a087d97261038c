#include "disk/health/risk_scores.h"

#include <gmock/gmock.h>

namespace evac::risk_scores_test {
namespace {

TEST(RiskScoresTest, EverySpellingGivesTheSameScores) {
  for (const std::string_view text : {
           R"( [{"id": "disk-1", "risk": 0.25, "note": []}, {"id": "disk-2", "risk": null}])",
           "id,risk\ndisk-1,0.25\ndisk-2,none",
           "\uFEFFID;Risk\r\nDisk-1;0,25\r\n;\r\ndisk-2;None\r\n",
           "Model output\n\nrisk\tnote\tid\n2.5E-1\ta, b\tdisk-1\nnone\t\tdisk-2\n",
           "\"id\", \"risk\"\n disk-1 ,\"0,25\"\ndisk-2, none\n",
       }) {
    const auto scores = parse_risk_scores(text);
    ASSERT_TRUE(scores) << text << ": " << scores.error().message;
    ASSERT_EQ(scores->size(), 2) << text;
    EXPECT_EQ(scores->front().disk, DiskId{1}) << text;
    EXPECT_EQ(scores->front().risk, 0.25) << text;
    EXPECT_EQ(scores->back().disk, DiskId{2}) << text;
    EXPECT_EQ(scores->back().risk, std::nullopt) << text;
  }
}

TEST(RiskScoresTest, ErrorNamesTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "columns 'id' and 'risk'"},
      {"disk-1,0.5", "columns 'id' and 'risk'"},
      {"id,risk\ndisk-1,0,9", "row 2: found 3 fields"},
      {"id,risk\ndisk-1,", "row 2: '' is not a number"},
      {"id,risk\ndisk-1,nan", "row 2: 'nan' is not a number"},
      {"id,risk\ndisk-1,0\nZ301,1", "row 3: unknown disk id 'z301'"},
      {R"([{"id": "disk-1", "risk": 90}])", "index 0: '90' is not a number in 0..1"},
      {R"([{"id": "disk-1", "risk": 1e999}])", "invalid JSON"},
      {R"([{"id": "disk-1", "score": 1}])", "field 'risk'"},
      {R"([{"id": 1, "risk": 1}])", "field 'id'"},
      {"[7]", "field 'id'"},
      {"{}", "expected a JSON array"},
      {std::string(100'000, '[') + std::string(100'000, ']'), "field 'id'"},
      {std::string(kMaximumRiskScoreBytes, '['), "more than 200000"},
  };
  for (const auto& [text, expected_message] : cases) {
    const auto scores = parse_risk_scores(text);
    ASSERT_FALSE(scores) << expected_message;
    EXPECT_THAT(scores.error().message, testing::HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace evac::risk_scores_test
