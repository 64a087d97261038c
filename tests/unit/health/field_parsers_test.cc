#include "disk/health/field_parsers.h"

#include <gtest/gtest.h>

namespace evac::field_parsers_test {
namespace {

TEST(FieldParsersTest, AcceptsSpellingsOfInteger) {
  for (const char* text : {"1200", "+1200", "1200.0", "1200,00", "1200.000", "1.2E+03", "1,200",
                           "1.200", "1 200", "1\u00A0200", "1,200.00", "1.200,0"}) {
    EXPECT_EQ(parse_integer_field(text).value(), 1200) << text;
  }
}

TEST(FieldParsersTest, MissingValueIsNotZero) {
  for (const char* text : {"", "NA", "NaN", "null", "-"}) {
    EXPECT_EQ(parse_integer_field(text).value(), std::nullopt) << text;
  }
}

TEST(FieldParsersTest, RejectsAmbiguousOrMalformedInteger) {
  for (const char* text : {"12.000", "1.5", "12 sectors", "inf", "1e30", "99999999999999999999"}) {
    EXPECT_FALSE(parse_integer_field(text)) << text;
  }
}

TEST(FieldParsersTest, AcceptsUnambiguousDates) {
  for (const char* text : {"2024-01-13", "2024/1/13", "20240113", "1/13/24", "13/01/2024",
                           "13.01.2024", "13-Jan-24", "January 13, 2024", "2024-01-13T08:00:00Z"}) {
    EXPECT_EQ(parse_date_field(text, "").value().day, 19735) << text;
  }
}

TEST(FieldParsersTest, AmbiguousDateNeedsFormat) {
  EXPECT_FALSE(parse_date_field("01/02/2024", ""));
  EXPECT_FALSE(parse_date_field("2024-02-30", ""));
  EXPECT_EQ(parse_date_field("01/02/2024", "%m/%d/%Y").value().day, 19724);
  EXPECT_EQ(parse_date_field("01/02/2024", "%d/%m/%Y").value().day, 19754);
}

}  // namespace
}  // namespace evac::field_parsers_test
