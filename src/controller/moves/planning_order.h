#pragma once

#include <algorithm>
#include <array>
#include <map>

#include "controller/moves/extent_condition.h"
#include "runtime/signal.h"

namespace evac {

/// Lets each move reserve its space after the more urgent moves that started before it. Later ones
/// do not delay it, because a large cluster starts some at all times.
class PlanningOrder {
  using Plans = std::map<uint64_t, Signal>;

 public:
  /// Exists while a move is planning.
  class Ticket {
   public:
    Ticket(PlanningOrder& order, Urgency urgency);
    Ticket(const Ticket&) = delete;
    ~Ticket();

    Task<void> wait_for_urgent_plans() const;

   private:
    PlanningOrder& order_;
    Urgency urgency_;
    uint64_t sequence_number_;
  };

  size_t count_plans(size_t rank) const { return plans_[rank].size(); }
  bool is_empty() const { return std::ranges::all_of(plans_, &Plans::empty); }

 private:
  /// By rank and sequence number: the signal of the end of each ticket.
  std::array<Plans, Urgency::kRankCount> plans_;
  uint64_t ticket_count_ = 0;
};

}  // namespace evac
