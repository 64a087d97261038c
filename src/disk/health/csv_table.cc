#include "disk/health/csv_table.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <optional>

#include "disk/health/csv_parser.h"

namespace evac {
namespace {

using Fields = std::span<const std::string>;

std::string normalize_title(std::string title) {
  std::erase_if(title, [](unsigned char letter) { return std::isalnum(letter) == 0; });
  return boost::to_lower_copy(title);
}

class TableReader {
 public:
  TableReader(std::span<const CsvColumn> columns, const CsvRecordHandler& handle_record)
      : columns_(columns), handle_record_(handle_record) {}

  bool has_header() const { return !header_.empty(); }

  Result<void> add_row(Fields fields) {
    if (!has_header()) return find_columns(fields);
    if (std::ranges::equal(fields, header_)) return {};
    // An unquoted separator adds a field, and would otherwise turn 0,9 into 0. Editors drop empty
    // fields at the end of a row.
    const auto surplus = fields.subspan(std::min(fields.size(), header_.size()));
    if (fields.size() < required_field_count_ ||
        !std::ranges::all_of(surplus, &std::string::empty)) {
      return make_error(ErrorCode::invalid_argument, "found {} fields, but the header has {}",
                        fields.size(), header_.size());
    }
    std::vector<std::string> record;
    for (const std::optional<size_t>& index : indices_) {
      const std::string field = index && *index < fields.size() ? fields[*index] : "";
      record.push_back(boost::trim_copy(boost::replace_all_copy(field, "\u00A0", " ")));
    }
    return handle_record_(record);
  }

 private:
  /// A column's earlier spellings take precedence over its later ones.
  Result<void> find_columns(Fields fields) {
    std::vector<std::string> titles(fields.size());
    std::ranges::transform(fields, titles.begin(), normalize_title);
    indices_.clear();
    required_field_count_ = 0;
    for (const CsvColumn& column : columns_) {
      const auto title = std::ranges::find_first_of(column.titles, titles);
      std::optional<size_t>& index = indices_.emplace_back();
      if (title != column.titles.end()) index = std::ranges::find(titles, *title) - titles.begin();
      if (column.is_required && !index) return {};
      if (column.is_required) required_field_count_ = std::max(required_field_count_, *index + 1);
    }
    header_.assign(fields.begin(), fields.end());
    for (const std::optional<size_t>& index : indices_) {
      if (!index || std::ranges::count(titles, titles[*index]) == 1) continue;
      return make_error(ErrorCode::invalid_argument, "more than one column has the title '{}'",
                        fields[*index]);
    }
    return {};
  }

  std::span<const CsvColumn> columns_;
  const CsvRecordHandler& handle_record_;
  std::vector<std::string> header_;
  std::vector<std::optional<size_t>> indices_;
  size_t required_field_count_ = 0;
};

}  // namespace

std::string_view remove_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\uFEFF";
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

Result<bool> read_csv_table(std::string_view text, std::span<const CsvColumn> columns,
                            const CsvRecordHandler& handle_record) {
  if (text.contains('\0')) return false;
  for (const char delimiter : {',', ';', '\t', '|'}) {
    TableReader reader(columns, handle_record);
    CsvParser parser(delimiter, [&](Fields fields) { return reader.add_row(fields); });
    Result<void> status = parser.parse_chunk(remove_byte_order_mark(text));
    if (status) status = parser.finish_input();
    if (!reader.has_header()) continue;
    if (!status) return make_error(ErrorCode::invalid_argument, "{}", status.error().message);
    return true;
  }
  return false;
}

}  // namespace evac
