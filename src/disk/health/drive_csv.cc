#include "disk/health/drive_csv.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cctype>
#include <map>

#include "disk/health/csv_parser.h"
#include "disk/health/field_parsers.h"

namespace evac {
namespace {

constexpr size_t kChunkBytes = size_t{1} << 20U;
constexpr size_t kMaximumCachedDates = 65536;
constexpr std::array kDelimiters = {',', ';', '\t', '|'};

using Fields = std::span<const std::string>;

/// Column indexes. `failure` is deliberately absent: it is a label, not telemetry.
struct Columns {
  size_t drive = 0;
  std::optional<size_t> day;
  std::optional<size_t> date;
  std::array<std::optional<size_t>, kMediaCounterCount> counters;
  /// The number of fields in the header, and of those up to the last one that is read.
  size_t header_count = 0;
  size_t required_count = 0;
};

/// Keeps only ASCII letters and digits, in lower case, which also drops a byte order mark.
std::string normalize_name(std::string_view name) {
  std::string normalized;
  for (const unsigned char letter : name) {
    if (std::isalnum(letter) != 0) normalized.push_back(static_cast<char>(std::tolower(letter)));
  }
  return normalized;
}

/// Returns nullopt unless `fields` is a header row: one with a drive column and a SMART column.
Result<std::optional<Columns>> parse_header(Fields fields) {
  std::multimap<std::string, size_t> indexes;
  for (size_t index = 0; index < fields.size(); ++index) {
    indexes.emplace(normalize_name(fields[index]), index);
  }
  Columns columns{.header_count = fields.size()};
  std::optional<size_t> duplicate;
  const auto find_column = [&](const std::string& name) -> std::optional<size_t> {
    if (!indexes.contains(name)) return std::nullopt;
    const size_t index = indexes.find(name)->second;
    if (indexes.count(name) > 1) duplicate = index;
    columns.required_count = std::max(columns.required_count, index + 1);
    return index;
  };
  std::optional<size_t> drive = find_column("serialnumber");
  if (!drive) drive = find_column("drive");
  columns.date = find_column("date");
  if (!columns.date) columns.day = find_column("day");
  for (size_t index = 0; index < kMediaCounterCount; ++index) {
    columns.counters[index] =
        find_column(fmt::format("smart{}raw", kMediaCounters[index].ata_attribute_id));
  }
  if (!drive || std::ranges::none_of(columns.counters, &std::optional<size_t>::has_value)) {
    return std::nullopt;
  }
  if (duplicate) {
    return make_error(ErrorCode::invalid_argument, "duplicate column '{}'", fields[*duplicate]);
  }
  columns.drive = *drive;
  return columns;
}

/// Returns the delimiter with which `text` has a header row.
Result<char> detect_delimiter(std::string_view text) {
  for (const char delimiter : kDelimiters) {
    bool has_header = false;
    CsvParser parser(delimiter, [&](Fields fields) -> Result<void> {
      if (has_header) return {};
      const auto header = parse_header(fields);
      has_header = !header || header->has_value();
      return {};
    });
    // The pass that reads the records reports errors.
    if (parser.parse_chunk(text)) std::ignore = parser.finish_input();
    if (has_header) return delimiter;
  }
  return make_error(ErrorCode::invalid_argument,
                    "no health data: expected the output of smartctl --json, or a CSV header with "
                    "'drive' or 'serial_number' and one of smart_{{5,187,197,198}}_raw");
}

class RecordCollector {
 public:
  explicit RecordCollector(std::string date_format) : date_format_(std::move(date_format)) {}

  Result<void> add_row(Fields fields) {
    // A spreadsheet's row of sums would otherwise be scored as a drive.
    if (boost::iequals(fields.front(), "total") ||
        (columns_ && columns_->drive < fields.size() &&
         boost::iequals(fields[columns_->drive], "total"))) {
      return {};
    }
    Result<void> result = columns_ ? add_record(fields) : Result<void>();
    if (columns_ && result) return check_titles();
    // Titles precede the first header. Concatenated files repeat it, possibly with other columns.
    const std::optional<Columns> header = EVAC_TRY(parse_header(fields));
    if (header) {
      columns_ = header;
      pending_title_.reset();
    } else if (!result && std::ranges::all_of(fields.subspan(1), &std::string::empty) &&
               fields.front().find_first_of(kDelimiters.data(), 0, kDelimiters.size()) ==
                   std::string::npos) {
      if (!pending_title_) pending_title_ = result.error();
    } else {
      return result;
    }
    return {};
  }

  /// Fails if a row that is no record has not turned out to be the title of another header.
  Result<void> check_titles() const {
    if (!pending_title_) return {};
    return make_error(pending_title_->code, "in the preceding row, {}", pending_title_->message);
  }

  std::vector<DriveScore> compute_scores() const {
    std::vector<DriveScore> scores;
    scores.reserve(drives_.size());
    for (const auto& [name, drive] : drives_) scores.push_back(drive.series.compute_score(name));
    std::ranges::sort(scores, {}, &DriveScore::drive);
    return scores;
  }

 private:
  struct Drive {
    DriveSeries series;
    int64_t record_count = 0;
  };

  static std::unexpected<Error> make_field_error(std::string_view column, std::string_view text,
                                                 std::string_view cause) {
    return make_error(ErrorCode::invalid_argument, "{}='{:.60}': {}", column, text, cause);
  }

  Result<void> check_field_count(Fields fields) const {
    const Fields surplus = fields.subspan(std::min(fields.size(), columns_->header_count));
    if (fields.size() >= columns_->required_count &&
        std::ranges::all_of(surplus, &std::string::empty)) {
      return {};
    }
    return make_error(ErrorCode::invalid_argument,
                      "field_count={} differs from header_field_count={}; the row starts '{:.60}'",
                      fields.size(), columns_->header_count, fields.front());
  }

  Result<DriveSeries::Counters> parse_counters(Fields fields) const {
    DriveSeries::Counters counters;
    for (size_t index = 0; index < kMediaCounterCount; ++index) {
      if (!columns_->counters[index]) continue;
      const std::string& text = fields[*columns_->counters[index]];
      const auto value = parse_integer_field(text);
      if (!value || value->value_or(0) < 0) {
        return make_field_error(fmt::format("smart_{}_raw", kMediaCounters[index].ata_attribute_id),
                                text,
                                value ? "expected a non-negative integer" : value.error().message);
      }
      counters[index] = *value;
    }
    return counters;
  }

  Result<RecordTime> parse_date(const std::string& text) {
    if (const auto entry = times_by_date_.find(text); entry != times_by_date_.end()) {
      return entry->second;
    }
    const Result<RecordTime> time = parse_date_field(text, date_format_);
    if (!time) return make_field_error("date", text, time.error().message);
    if (times_by_date_.size() == kMaximumCachedDates) times_by_date_.clear();
    return times_by_date_[text] = *time;
  }

  static Result<int64_t> parse_day(const std::string& text) {
    const auto day = parse_integer_field(text);
    constexpr int64_t kLimit = DriveSeries::kMaximumDay;
    if (day && *day >= -kLimit && *day <= kLimit) return **day;
    return make_field_error("day", text, fmt::format("expected an integer in -{0}..{0}", kLimit));
  }

  Result<void> add_record(Fields fields) {
    EVAC_TRY(check_field_count(fields));
    const DriveSeries::Counters counters = EVAC_TRY(parse_counters(fields));
    std::optional<RecordTime> time;
    if (columns_->date) time = EVAC_TRY(parse_date(fields[*columns_->date]));
    if (columns_->day) time = RecordTime{EVAC_TRY(parse_day(fields[*columns_->day]))};
    const std::string& name = fields[columns_->drive];
    if (name.empty()) return make_field_error("drive", name, "expected an identifier");
    Drive& drive = drives_[name];
    drive.series.add_record(
        time.value_or(RecordTime{std::min(drive.record_count, DriveSeries::kMaximumDay)}),
        counters);
    ++drive.record_count;
    return {};
  }

  std::string date_format_;
  std::optional<Columns> columns_;
  std::optional<Error> pending_title_;
  boost::unordered_flat_map<std::string, RecordTime> times_by_date_;
  boost::unordered_flat_map<std::string, Drive> drives_;
};

}  // namespace

Result<std::vector<DriveScore>> score_drive_csv(std::string_view first_chunk, InputFile& file,
                                                const std::string& date_format) {
  const char delimiter = EVAC_TRY(detect_delimiter(first_chunk));
  RecordCollector collector(date_format);
  CsvParser parser(delimiter, [&](Fields fields) { return collector.add_row(fields); });
  for (std::string chunk(first_chunk); !chunk.empty();) {
    EVAC_TRY(parser.parse_chunk(chunk));
    chunk = EVAC_TRY(file.read_bytes(kChunkBytes));
  }
  EVAC_TRY(parser.finish_input());
  if (const Result<void> titles = collector.check_titles(); !titles) {
    return make_error(titles.error().code, "end of the file: {}", titles.error().message);
  }
  return collector.compute_scores();
}

}  // namespace evac
