#include "controller/services/incarnation_service.h"

namespace evac {
namespace {

/// Periodic renewals wait this long for others, with which they share a commit.
constexpr Duration kRenewalBatchDelay = 1s;
/// A full page has about 1 KiB.
constexpr size_t kIncarnationPagesPerCommit = 64;

std::string make_incarnation_key(DiskId disk) {
  return fmt::format("{}{:08x}", kIncarnationPrefix, get_incarnation_page_number(disk));
}

IncarnationPage load_incarnation_page(const MapState& state, DiskId disk) {
  IncarnationPage page;
  if (const std::string* value = state.find_stored_value(make_incarnation_key(disk))) {
    page = decode_record<IncarnationPage>(*value).value_or(IncarnationPage());
  }
  page.resize(kDisksPerIncarnationPage);
  return page;
}

size_t get_incarnation_index(DiskId disk) {
  return std::to_underlying(disk) % kDisksPerIncarnationPage;
}

Incarnation get_page_incarnation(const IncarnationPage& page, DiskId disk, Uuid disk_uuid) {
  const RecordedIncarnation& recorded = page[get_incarnation_index(disk)];
  return recorded.disk == disk_uuid ? recorded.incarnation : Incarnation{};
}

/// Precondition: all `requests` concern one page.
void add_page_renewals(const MapState& state, std::span<const RenewIncarnationRequest> requests,
                       Transaction& transaction) {
  IncarnationPage page = load_incarnation_page(state, requests.front().disk);
  bool has_changed = false;
  for (const RenewIncarnationRequest& request : requests) {
    const DiskRecord* record = state.find_disk(request.disk);
    if (record == nullptr || record->uuid != request.disk_uuid ||
        record->shard_instance != request.shard_instance ||
        get_page_incarnation(page, request.disk, request.disk_uuid) != request.previous) {
      continue;
    }
    page[get_incarnation_index(request.disk)] = {request.disk_uuid, request.next};
    has_changed = true;
  }
  if (!has_changed) return;
  add_guarded_change(transaction, state,
                     encode_record(make_incarnation_key(requests.front().disk), page));
}

}  // namespace

Incarnation find_incarnation(const MapState& state, DiskId disk, Uuid disk_uuid) {
  return get_page_incarnation(load_incarnation_page(state, disk), disk, disk_uuid);
}

IncarnationService::IncarnationService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &IncarnationService::renew_incarnation);
  rounds_.spawn(run_rounds());
}

Task<Result<RenewIncarnationRequest::Response>> IncarnationService::renew_incarnation(
    const RenewIncarnationRequest& request) {
  const MapState& state = controller_.get_map();
  EVAC_CO_TRY(co_await controller_.cache.wait_for_revision(Revision::none));
  // The immediate response would keep the sender from asking another controller.
  if (!request.is_urgent && !controller_.cache.is_fresh()) {
    co_return make_error(ErrorCode::retry, "the controller's map is not fresh; is etcd up?");
  }
  // The disk's record can be newer than this controller's map.
  if (request.is_urgent && state.find_disk(request.disk) == nullptr) {
    EVAC_CO_TRY(co_await controller_.volume_committer.catch_up());
  }
  if (state.find_disk(request.disk) == nullptr) {
    co_return make_error(ErrorCode::not_found, "the map has no {}", request.disk);
  }
  if (find_incarnation(state, request.disk, request.disk_uuid) != request.next) {
    const std::shared_ptr<Round> round = next_round_;
    round->renewals[request.disk] = request;
    round->is_urgent |= request.is_urgent;
    requested_.notify_all();
    if (request.is_urgent) {
      while (!round->result) co_await round->ended.wait();
      EVAC_CO_TRY(auto(*round->result));
    }
  }
  co_return RenewIncarnationRequest::Response{
      find_incarnation(state, request.disk, request.disk_uuid)};
}

Task<void> IncarnationService::run_rounds() {
  while (true) {
    while (next_round_->renewals.empty()) co_await requested_.wait();
    co_await requested_.wait_until(get_now() + kRenewalBatchDelay,
                                   [&] { return next_round_->is_urgent; });
    const std::shared_ptr<Round> round = std::exchange(next_round_, std::make_shared<Round>());
    round->result = co_await commit_renewals(round->renewals);
    round->ended.notify_all();
  }
}

Task<Result<void>> IncarnationService::commit_renewals(const Renewals& renewals) {
  std::vector<std::vector<RenewIncarnationRequest>> pages;
  for (const auto& [disk, request] : renewals) {
    if (pages.empty() || get_incarnation_page_number(pages.back().front().disk) !=
                             get_incarnation_page_number(disk)) {
      pages.emplace_back();
    }
    pages.back().push_back(request);
  }
  for (size_t first = 0; first < pages.size(); first += kIncarnationPagesPerCommit) {
    const std::span batch =
        std::span(pages).subspan(first, std::min(kIncarnationPagesPerCommit, pages.size() - first));
    const auto add_batch = [&](const MapState& state, Transaction& transaction) -> Result<void> {
      for (const auto& requests : batch) add_page_renewals(state, requests, transaction);
      return {};
    };
    EVAC_CO_TRY(co_await controller_.cache.update(add_batch));
  }
  co_return {};
}

}  // namespace evac
