#include "disk/health/csv_parser.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace evac {
namespace {

/// A stray quote joins all rows up to the next quote into one field.
Result<void> check_quotes(std::span<const std::string> fields, char delimiter) {
  for (const std::string& field : fields) {
    if (fields.size() == 1 || field.size() < fields.size() ||
        field.find_first_of("\r\n") == std::string::npos ||
        std::ranges::count(field, delimiter) < std::ssize(fields) - 1) {
      continue;
    }
    return make_error(ErrorCode::invalid_argument,
                      "the quoted field that starts with '{:.60}' seems to contain further rows; "
                      "correct its quotes, or remove its line breaks",
                      field.substr(0, field.find_first_of("\r\n")));
  }
  return {};
}

}  // namespace

CsvParser::CsvParser(char delimiter, RowHandler handle_row) : handle_row_(std::move(handle_row)) {
  EVAC_CHECK(csv_init(&parser_, CSV_REPALL_NL) == 0);
  csv_set_delim(&parser_, static_cast<unsigned char>(delimiter));
  csv_set_realloc_func(&parser_, [](void* buffer, size_t size) {
    return size > kMaximumFieldBytes ? nullptr : std::realloc(buffer, size);
  });
}

CsvParser::~CsvParser() { csv_free(&parser_); }

void CsvParser::add_field(void* data, size_t size, void* context) {
  CsvParser& self = *static_cast<CsvParser*>(context);
  if (!self.status_) return;
  if (self.field_count_ == kMaximumFieldCount) {
    self.status_ = make_error(ErrorCode::invalid_argument, "row exceeds maximum_field_count={}",
                              kMaximumFieldCount);
    return;
  }
  if (self.field_count_ == self.fields_.size()) self.fields_.emplace_back();
  self.fields_[self.field_count_++].assign(static_cast<const char*>(data), size);
}

void CsvParser::end_row(int terminator, void* context) {
  CsvParser& self = *static_cast<CsvParser*>(context);
  if (!self.status_) return;
  const auto fields = std::span(self.fields_).first(std::exchange(self.field_count_, 0));
  const bool follows_carriage_return = std::exchange(self.last_terminator_, terminator) == '\r';
  if (fields.empty() && follows_carriage_return && terminator == '\n') return;
  self.status_ = check_quotes(fields, static_cast<char>(csv_get_delim(&self.parser_)));
  if (self.status_ && !std::ranges::all_of(fields, &std::string::empty)) {
    self.status_ = self.handle_row_(fields);
  }
  if (self.status_) ++self.row_number_;
}

Result<void> CsvParser::get_status() const {
  if (status_) return {};
  return make_error(status_.error().code, "row {}: {}", row_number_, status_.error().message);
}

Result<void> CsvParser::parse_chunk(std::string_view chunk) {
  const size_t parsed_size =
      csv_parse(&parser_, chunk.data(), chunk.size(), add_field, end_row, this);
  if (parsed_size != chunk.size() && status_) {
    status_ = make_error(ErrorCode::invalid_argument,
                         "field exceeds maximum_bytes={}; check for an unterminated quote",
                         kMaximumFieldBytes);
  }
  return get_status();
}

Result<void> CsvParser::finish_input() {
  csv_set_opts(&parser_, CSV_STRICT | CSV_STRICT_FINI);
  if (csv_fini(&parser_, add_field, end_row, this) != 0 && status_) {
    status_ = make_error(ErrorCode::invalid_argument, "unterminated quote");
  }
  return get_status();
}

}  // namespace evac
