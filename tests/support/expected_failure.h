#pragma once

#include <gtest/gtest-spi.h>

/// Marks one EXPECT_* `expectation` as a known issue of the README. The test fails if it holds.
#define EXPECT_KNOWN_FAILURE(expectation) EXPECT_NONFATAL_FAILURE(expectation, "")
