#include "runtime/threads/tick_source.hpp"

#include <algorithm>
#include <utility>

#include "protocol/base/fast_timers.hpp"
#include "protocol/base/prefetch.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {
namespace {

/// Past this, counts wait in an adder's slower table.
constexpr std::size_t kMostEnded = std::size_t{1} << 16U;
/// Past these, calls with times wait for the fast thread no longer, and are in no rate.
constexpr std::size_t kMostDatedCalls = std::size_t{1} << 13U;
constexpr std::size_t kMostDatedEntries = std::size_t{1} << 20U;
constexpr std::uint32_t kMostKeysTouched = 1U << 22U;
/// While a tick has this many adds left to sort, a hook's go to the slower table, which has one place for each key.
/// Otherwise a late tick would take memory for all of its backlog, and so make the next one later still.
constexpr std::size_t kMostHookedAdds = std::size_t{1} << 19U;
constexpr std::size_t kTicksQueued = 8;

Period until(Time now, Period period) {
  return {std::min({period.from, period.to, now}), std::min(std::max(period.from, period.to), now)};
}

/// It overflows when the host is overloaded, and page faults in real time would then take what is left of it.
std::unique_ptr<Adder> make_ended(std::uint32_t keys) {
  return std::make_unique<Adder>(keys, std::min(kTicksQueued * keys, kMostEnded), nullptr,
                                 keys > kMostEnded / kTicksQueued && keys <= kMostKeysTouched);
}

}  // namespace

TickSource::TickSource(std::span<const VariableSpec> variables, FastThread& fast, Loop& first, const Audience& audience)
    : fast_(&fast), ticker_(&fast.make_ticker(*this)), first_(&first), audience_(&audience), dated_(kMostDatedCalls) {
  for (const VariableSpec& variable : variables) {
    ticker_->signaller().make_room(variable_count_, std::min<std::size_t>(variable.keys, Ticker::kMostAdds));
    grow(variable_count_, variable.keys);
  }
}

void TickSource::grow(std::uint32_t variable, std::uint32_t keys, const std::function<void()>& also) {
  // Memory is taken and given back on the caller's thread.
  std::unique_ptr<Adder> ended = fast_->publishes() ? nullptr : make_ended(keys);
  fast_->run([&] {
    also();
    Variable& grown = variables_[variable];
    if (grown.ended) {
      grown.ended->collect([&](std::span<const Entry> entries, std::optional<Period>) { ended->add_sums(entries); });
    }
    grown.ended.swap(ended);
    fast_->or_give_up([&] { ticker_->signaller().grow(variable, keys); });
    for (const Source& source : sources_) {
      if (source.variable == variable) {
        source.adder->grow(keys);
      }
    }
    variable_count_ = std::max(variable_count_, variable + 1);
    grown.keys = keys;
  });
}

Adder& TickSource::make_adder(std::uint32_t variable, std::size_t queue, Lanes lanes) {
  // A late tick brings more than the queue holds. The slower table would make the next tick later still.
  const auto collect_if_hooked = [this, variable] {
    if (hooked_on_.load(std::memory_order_relaxed) == std::this_thread::get_id() &&
        ticker_->signaller().counts(variable).size() < kMostHookedAdds) {
      try {
        std::ranges::for_each(sources_, [this](Source& source) { collect(source); });
      } catch (const std::bad_alloc&) {
        fast_->give_up();
      }
    }
  };
  auto made = std::make_unique<Adder>(variables_[variable].keys, queue, collect_if_hooked);
  Adder& adder = *made;
  fast_->run([&] {
    adder.grow(keys(variable));
    sources_.push_back({variable, std::move(made), Clock::now(), lanes});
  });
  return adder;
}

void TickSource::free_adder(std::uint32_t variable, Adder& adder) {
  // Its memory is given back on the caller's thread.
  std::unique_ptr<Adder> freed;
  fast_->run([&] {
    const auto found = std::ranges::find(sources_, &adder, [](const Source& source) { return source.adder.get(); });
    if (found == sources_.end() || found->variable != variable) {
      throw Error("the adder is not one of this variable's");
    }
    if (!fast_->has_given_up()) {
      fast_->or_give_up([&] { collect(*found); });
    }
    freed = std::move(found->adder);
    sources_.erase(found);
  });
}

void TickSource::add_hook(Hook hook) {
  fast_->run([&] {
    hooks_.push_back(std::move(hook));
    hooked_at_ = {};
  });
}

void TickSource::set_limits(std::uint32_t variable, KeyLimits limits) {
  fast_->run([&] { ticker_->signaller().swap_limits(variable, limits); });
}

void TickSource::Highest::note(std::uint32_t value) {
  for (std::uint32_t noted = present_; noted < value && !present_.compare_exchange_weak(noted, value);) {
  }
}

std::uint32_t TickSource::Highest::end_tick() {
  const std::uint32_t ended = present_.load(std::memory_order_relaxed) > 0 ? present_.exchange(0) : 0;
  return std::max(ended, std::exchange(before_, ended));
}

void TickSource::note_sampled(std::uint32_t variable, std::uint32_t packets, std::uint32_t largest_sample) {
  variables_[variable].largest_sample.note(largest_sample);
  variables_[variable].sampling.note(packets);
}

bool TickSource::signal(std::uint32_t variable, std::span<const Entry> entries, std::optional<Period> passed,
                        Time now) {
  if (!passed || passed->from == Time{} || passed->to == Time{}) {
    variables_[variable].has_untimed = true;
    return false;
  }
  const auto [from, to] = until(now, *passed);
  const bool enters =
      to >= now - timers::kTooOld && from >= to - kMaxInterval && leave_dated(variable, entries, {from, to});
  if (!enters) {
    note_omitted(variable);
  }
  return enters;
}

/// In an adder's slower table, the counts would take on the times of the calls beside them.
bool TickSource::leave_dated(std::uint32_t variable, std::span<const Entry> entries, Period passed) try {
  if (dated_left_ - dated_taken_ > kMostDatedEntries ||
      !dated_.leave([this, variable, passed, copy = std::vector(entries.begin(), entries.end())] {
        ticker_->signaller().add(variable, copy, passed, Lanes::kFastOnly);
        dated_taken_ += copy.size();
      })) {
    return false;
  }
  dated_left_ += entries.size();
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

void TickSource::anticipate() const {
  prefetch_all(std::span(hooks_));
  for (const Variable& variable : std::span(variables_).first(variable_count_)) {
    __builtin_prefetch(&variable.sampling);
  }
  for (const Source& source : sources_) {
    prefetch_all(std::span(source.adder.get(), 1));
  }
}

bool TickSource::has_undated() const {
  return !waits_ && !stopped_ &&
         !std::ranges::all_of(sources_, [](const Source& source) { return source.adder->is_marked(); });
}

void TickSource::collect_undated(Time now) {
  call_hooks(now, now);
  for (Source& source : sources_) {
    if (!source.adder->is_marked()) {
      collect(source);
    }
  }
}

/// The interval of unmarked counts runs from before the last look at the queue to after this one, so that a stall here
/// cannot squeeze them into too short a time.
void TickSource::collect(Source& source) {
  const Time last = std::exchange(source.collected, Clock::now());
  Time now = source.collected;
  const auto take = [&](PackedAdds adds, std::optional<Period> passed) {
    now = passed && passed->to <= now ? now : Clock::now();
    ticker_->add(source.variable, adds, until(now, passed.value_or(Period{last, now})), source.lanes);
  };
  // A copy of it would be allocated.
  source.adder->collect_packed(std::cref(take));
}

void TickSource::call_hooks(Time due, Time now) {
  if (stopped_ || hooks_.empty()) {
    return;
  }
  // What a hook adds with no mark has gathered since its last call began.
  for (Source& source : sources_) {
    source.collected = std::min(source.collected, hooked_at_);
  }
  hooked_at_ = now;
  hooked_on_.store(std::this_thread::get_id(), std::memory_order_relaxed);
  for (const Hook& hook : hooks_) {
    hook(due, now);
  }
  hooked_on_.store({}, std::memory_order_relaxed);
}

void TickSource::on_due(Time due, Time now) {
  const bool waits = waits_ && !stopped_;
  call_hooks(due, now);
  if (waits) {
    due_waits_ = true;
  } else {
    signal_tick();
    if (fast_->publishes()) {
      return;
    }
  }
  Time none = kNever;
  due_.compare_exchange_strong(none, due);
  first_->wake();
}

void TickSource::end_tick(bool is_last) {
  fast_->run([&] {
    if (!fast_->has_given_up()) {
      fast_->or_give_up([this] { signal_tick(); });
    }
    if (is_last) {
      stopped_ = true;
      ticker_->fall_silent();
    }
  });
}

void TickSource::signal_tick() {
  Signaller& signaller = ticker_->signaller();
  collected_until_ = added_until_;
  const bool is_stalled = collected_until_ != kNever &&
                          std::max(collected_until_, signalled_until_.load()) < Clock::now() - timers::kTooOld;
  for (Source& source : sources_) {
    collect(source);
  }
  dated_.run();
  for (std::uint32_t index = 0; index < variable_count_; ++index) {
    Variable& variable = variables_[index];
    if (variable.has_untimed.load(std::memory_order_relaxed) && variable.has_untimed.exchange(false)) {
      signaller.note_untimed(index);
    }
    if (variable.has_lapsed.load(std::memory_order_relaxed) && variable.has_lapsed.exchange(false)) {
      signaller.note_lapse(index);
    }
    if ((variable.omits.load(std::memory_order_relaxed) && variable.omits.exchange(false)) || is_stalled) {
      signaller.note_omitted(index);
    }
    signaller.note_sampled(index, variable.sampling.end_tick(), variable.largest_sample.end_tick());
  }
  ticker_->end_tick(Clock::now());
  if (fast_->publishes()) {
    return;
  }
  fast_->flush();
  for (std::uint32_t index = 0; index < variable_count_; ++index) {
    variables_[index].ended->add_sums(ticker_->signaller().ended(index));
  }
  ended_until_ = collected_until_;
}

std::optional<TickSource::Due> TickSource::take_due() {
  if (!is_due()) {
    return std::nullopt;
  }
  const Time due = due_.exchange(kNever);
  return Due{due, due_waits_.exchange(false)};
}

Time TickSource::take_counts(const std::function<void(std::uint32_t, std::span<const Entry>)>& take) {
  const Time until = ended_until_;
  for (std::uint32_t index = 0; index < variable_count_; ++index) {
    variables_[index].ended->collect(
        [&](std::span<const Entry> entries, std::optional<Period>) { take(index, entries); });
  }
  return until;
}

}  // namespace tallycast
