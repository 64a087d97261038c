#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace evac {

struct CsvColumn {
  /// The spellings of its title, in lower case without spaces or punctuation.
  std::vector<std::string_view> titles;
  bool is_required = true;
};

/// Receives one field for each column, without surrounding spaces; empty for an absent column.
using CsvRecordHandler = std::function<Result<void>(std::span<const std::string> fields)>;

/// Reads the rows below the first one that names all required `columns`, with the separator that
/// makes it do so. Returns false if there is no such row.
Result<bool> read_csv_table(std::string_view text, std::span<const CsvColumn> columns,
                            const CsvRecordHandler& handle_record);

std::string_view remove_byte_order_mark(std::string_view text);

}  // namespace evac
