#include "controller/moves/planning_order.h"

namespace evac {

PlanningOrder::Ticket::Ticket(PlanningOrder& order, Urgency urgency)
    : order_(order), urgency_(urgency), sequence_number_(order.ticket_count_++) {
  order_.plans_[urgency_.rank].try_emplace(sequence_number_);
}

PlanningOrder::Ticket::~Ticket() {
  order_.plans_[urgency_.rank].extract(sequence_number_).mapped().notify_all();
}

Task<void> PlanningOrder::Ticket::wait_for_urgent_plans() const {
  for (size_t rank = 0; rank < urgency_.rank; ++rank) {
    // A planned move leaves the reserve, which is the space that a completion can need.
    if (rank == Urgency::kCompletionRank && is_planned(urgency_.kind)) continue;
    Plans& plans = order_.plans_[rank];
    // The latest of the earlier plans usually ends last, which saves most wake-ups.
    while (plans.lower_bound(sequence_number_) != plans.begin()) {
      co_await std::prev(plans.lower_bound(sequence_number_))->second.wait();
    }
  }
}

}  // namespace evac
