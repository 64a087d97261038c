#include "controller/name_list.h"

#include <fmt/ranges.h>

#include <span>

namespace evac {

std::string summarize_names(const std::vector<std::string>& names) {
  constexpr size_t kMaximumListedNames = 8;
  const std::span listed = std::span(names).first(std::min(names.size(), kMaximumListedNames));
  std::string text = fmt::to_string(fmt::join(listed, ", "));
  if (listed.size() == names.size()) return text;
  return fmt::format("{} and {} more", text, names.size() - listed.size());
}

std::string summarize_disk_ids(const std::vector<DiskId>& disks) {
  std::vector<std::string> names;
  names.reserve(disks.size());
  for (const DiskId id : disks) names.push_back(fmt::format("{}", id));
  return summarize_names(names);
}

}  // namespace evac
