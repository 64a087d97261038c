#pragma once

#include <csv.h>

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace evac {

/// Splits a stream of bytes into rows with libcsv. Rows whose fields are all empty are skipped.
class CsvParser {
 public:
  static constexpr size_t kMaximumFieldBytes = 65536;
  static constexpr size_t kMaximumFieldCount = 16384;

  using RowHandler = std::function<Result<void>(std::span<const std::string> fields)>;

  CsvParser(char delimiter, RowHandler handle_row);
  CsvParser(const CsvParser&) = delete;
  CsvParser& operator=(const CsvParser&) = delete;
  ~CsvParser();

  /// Returns the first error, its own or the handler's, prefixed with the row number.
  Result<void> parse_chunk(std::string_view chunk);
  /// Ends the last row.
  Result<void> finish_input();

 private:
  static void add_field(void* data, size_t size, void* context);
  static void end_row(int terminator, void* context);
  Result<void> get_status() const;

  csv_parser parser_{};
  RowHandler handle_row_;
  /// The strings beyond `field_count_` are kept for their allocations.
  std::vector<std::string> fields_;
  size_t field_count_ = 0;
  uint64_t row_number_ = 1;
  int last_terminator_ = 0;
  Result<void> status_;
};

}  // namespace evac
