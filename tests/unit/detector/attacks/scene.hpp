// Traffic, the ingresses' samples, and one actor's inquiry and records, in simulated time.
#pragma once

#include <deque>
#include <functional>
#include <random>
#include <ranges>

#include "detector/attacks/attack_merge.hpp"
#include "detector/attacks/recorder.hpp"
#include "detector/bans/lessor.hpp"
#include "unit/detector/attacks/sent_samples.hpp"

namespace tallycast::detector {

using namespace std::chrono_literals;

inline constexpr Time kZero(std::chrono::hours(1));
inline constexpr Duration kTick = 10ms;
inline constexpr ParsedFields kHttps{6, 0x10, 443, 9};
inline constexpr ParsedFields kNtp{17, 0, 123, 9};
/// From random ports.
inline constexpr ParsedFields kSyn{6, 0x02, 0, 80};

/// Packets to the hosts of 192.0.2.0/24 from `first` to `last`.
struct Flow {
  unsigned first = 0;
  unsigned last = 0;
  double per_s = 0;
  Duration begin{};
  Duration end{};
  ParsedFields kind = kNtp;
  std::uint32_t bytes = 100;
  double owed = 0;
};

/// One flow record to a host of 192.0.2.0/24, which arrives `delay` after its end.
inline SampledTraffic flow_record(std::uint64_t packets, Duration begin, Duration end, Duration delay = {},
                                  std::uint32_t host = 7) {
  PacketSampler sampler;
  Packet packet{
      .kind = Packet::Kind::kIp, .ip_bytes = 100, .destination = Address::ipv4(0xC000'0200 + host), .fields = kNtp};
  packet.rest_of_flow.packets = packets - 1;
  sampler.backdate(kZero + begin, kZero + end);
  sampler.offer(packet, 1);
  const Time now = kZero + end + delay;
  sampler.end_tick(now, now);
  return sent_by(sampler, now);
}

/// An actor's records, as callers get them.
struct Books {
  /// Oldest first.
  [[nodiscard]] std::vector<Json> listed() const {
    std::vector<Json> entries;
    for (const std::string& text : history.newest(AttackSearch(1000))) {
      entries.push_back(Json::parse(text));
    }
    std::vector<Json> records;
    for (const auto& [record, reports, is_explained] : merge_attacks(std::move(entries))) {
      records.insert(records.begin(), is_explained ? 0 : 1, record);
    }
    return records;
  }

  void follow(std::span<const std::uint16_t> ingresses, std::span<const std::uint16_t> silent, Time now) {
    feed.follow(ingresses, silent, [this](const WholeSubject& it) { return recorder.follows(it); }, now);
  }

  void turn(const PrefixTable& table, Time now, Duration to_wall = {}) {
    recorder.turn(feed, {&history, &notes, &table, &groups, names, 0, to_wall}, now);
  }

  SampleFeed feed;
  Recorder recorder;
  AttackHistory history{""};
  ActionNotes notes;
  Groups groups;
  std::shared_ptr<const Names> names = std::make_shared<const Names>();
};

/// Ingresses that share the flows evenly, and an actor that looks at them from its alert on.
class Scene {
 public:
  struct Banned {
    Duration at{};
    std::optional<Duration> lifted;
    Conviction verdict;
    int times = 0;
  };

  explicit Scene(unsigned seed = 1) : random_(seed) { config.exabgp.pipe = "/pipe"; }

  void run(Duration alert_at, Duration end) {
    const BanRules ban_rules{&policy, &config, &table, window};
    flag = {.id = 1, .key = Key{0}, .rule = "default", .limit = policy.limit, .started = kZero + alert_at};
    for (std::uint16_t i = 0; ids_.size() < ingresses; ++i) {
      ingresses_.emplace_back().sender = {i, 1};
      ids_.push_back(i);
      flag.ingresses.push_back({i, 1.0 / static_cast<double>(ingresses)});
    }
    const Alert alert = flag;
    terms = ban_rules.terms_for(*table.prefix_of(Key{0}));
    terms.exempt_until = [this](const Prefix&) { return exempt_until; };
    Inquiry inquiry(table.prefix_of(Key{0}), terms, alert);
    configuration_.rules.actions = config;
    lessor.configure({[ban_rules](const Prefix& victim, const std::string&) { return ban_rules.measures_for(victim); },
                      [](const Verdict&) { return ""; }, config.linger});
    Duration interval = 20ms;
    for (Time due = alert.started + interval; now_ < kZero + end; now_ += kTick) {
      const Time now = now_;
      const bool is_paused = now >= kZero + pause.first && now < kZero + pause.second;
      send(now);
      if (published_per_s > 0) {
        inquiry.count({now - kTick, now,
                       SampledLoad::exactly(published_per_s * std::chrono::duration<double>(kTick).count(), 0)});
      }
      if (now >= alert.started && !is_paused) {
        record(now);
      }
      if (now < due || is_paused) {
        continue;
      }
      books.feed.give(alert, inquiry, now);
      look(inquiry, alert, now + lateness);
      interval = inquiry.in_a_hurry() || now < alert.started + 200ms ? 20ms : std::min<Duration>(2 * interval, 100ms);
      due = now + interval;
    }
    last_over = inquiry.last_over() - kZero;
    findings = *books.recorder.described(alert.subject(), alert.started, Time::max()).findings;
  }

  /// Ends the alert, and goes on until its records are closed.
  void finish(Duration over_until) {
    flag.last_over = kZero + over_until;
    flag.ended = now_;
    books.recorder.flag(flag, table.prefix_of(Key{0}), terms, now_);
    for (const Time end = now_ + 1min; books.recorder.follows(flag.subject()) && now_ < end; now_ += kTick) {
      send(now_);
      record(now_);
    }
  }

  [[nodiscard]] std::vector<std::string> names() const {
    const auto keys = std::views::keys(banned);
    return {keys.begin(), keys.end()};
  }

  std::vector<Flow> flows;
  /// By their arrival.
  std::multimap<Duration, SampledTraffic> flow_records;
  /// Packets that are only counted.
  double published_per_s = 0;
  std::size_t ingresses = 4;
  std::size_t blocked = 0;
  /// The last ingress then starts again, with no samples, and none is blocked any more.
  std::optional<Duration> restarts_at;
  std::size_t shares = 1024;
  std::size_t samples = 1024;
  std::uint32_t sampling = 1;
  /// An exporter sends its samples this often.
  Duration batch = kTick;
  /// How much longer it says that it may have held them.
  Duration hold{};
  Duration round_trip = 2ms;
  /// How long a batch waits for the actor.
  Duration lateness{};
  /// The ingresses lose some packets between these times.
  std::pair<Duration, Duration> loses;
  /// The actor does not look between these times.
  std::pair<Duration, Duration> pause;
  Duration window = 20ms;
  Policy policy{.limit = {.bits_per_s = 60e6, .packets_per_s = 10'000}};
  ActionConfig config;
  PrefixTable table{PrefixList(std::vector{Prefix::parse("192.0.2.0/24")})};
  BanBoard board;
  ExemptionEnds exemptions;
  Lessor lessor{1, board, exemptions, [stamp = std::uint64_t{0}](Time) mutable { return ++stamp; }};
  Time exempt_until = Time::min();
  /// Called at each look, once the inquiry has judged.
  std::function<void(Time, std::span<const Conviction>)> on_look = [](Time, std::span<const Conviction>) {};

  /// The records go by these two as they are at each turn.
  Alert flag;
  Terms terms;
  Books books;
  std::map<std::string, Banned> banned;
  /// Those of the alert.
  Findings findings;
  Duration last_over{};
  std::optional<Duration> first_calm;

 private:
  struct Ingress {
    PacketSampler sampler;
    SampleSender sender{0, 0};
  };

  void send(Time now) {
    for (std::uint16_t id = 0; Ingress & ingress : ingresses_) {
      if (id + 1U == ingresses && restarts_at && now == kZero + *restarts_at) {
        std::destroy_at(&ingress);
        std::construct_at(&ingress)->sender = {id, 2, now - kTick};
        blocked = 0;
      }
      tick(ingress.sampler, now);
      if (now == flag.started) {
        ingress.sender.flag(SampleInterest::of(flag, id), true, now);
      }
      if (now >= ingress.sender.due() && id < ingresses - blocked) {
        ingress.sender.cut({&ingress.sampler, &configuration_, kExactTime, ingresses, samples, shares}, now);
        const SampleSender::Parcel parcel = ingress.sender.parcel_for(0);
        ingress.sender.delivered(0, parcel);
        ingress.sender.forget({}, now);
        Batch sent = read_batches(parcel.bytes, kExactTime).at(0);
        while (id + blocked + 1 == ingresses && !flow_records.empty() && kZero + flow_records.begin()->first <= now) {
          auto flow = flow_records.extract(flow_records.begin());
          flow.mapped().ingress = id;
          sent.pieces.push_back({flag.subject(), kZero + flow.key() - Duration(1), false, std::move(flow.mapped())});
        }
        on_the_way_.push_back(std::move(sent));
      }
      ++id;
    }
  }

  void record(Time now) {
    books.follow(ids_, {}, now);
    for (; !on_the_way_.empty() && on_the_way_.front().until + (round_trip / 2) <= now + 1ms; on_the_way_.pop_front()) {
      books.feed.take(std::move(on_the_way_.front()), now);
    }
    for (const auto& [id, wishes] : books.feed.take_wishes()) {
      ingresses_.at(id).sender.wish(wishes.back(), now);
    }
    if (flag.active() && (metered_ == Time{} || now >= metered_ + 100ms)) {
      books.recorder.flag(flag, table.prefix_of(Key{0}), terms, now);
      const Duration from = std::exchange(metered_, now) - kZero;
      double packets = published_per_s * std::chrono::duration<double>(now - kZero - from).count();
      for (const Flow& flow : flows) {
        const std::chrono::duration<double> overlap = std::min(now - kZero, flow.end) - std::max(from, flow.begin);
        packets += flow.per_s * std::max(overlap.count(), 0.0);
      }
      if (from >= 0s) {
        books.recorder.count(flag.subject(), {kZero + from, now, SampledLoad::exactly(packets, 0)});
      }
    }
    books.turn(table, now);
  }

  void tick(PacketSampler& sampler, Time now) {
    const bool sends = (now - kZero) % batch == Duration::zero();
    sampler.backdate(now - batch - hold);
    if (now >= kZero + loses.first && now < kZero + loses.second) {
      sampler.note_loss(now - kTick, now);
    }
    for (Flow& flow : flows) {
      const Duration overlap = std::min(flow.end, now - kZero) - std::max(flow.begin, now - kZero - batch);
      if (!sends || overlap <= Duration::zero()) {
        continue;
      }
      const double mean =
          flow.per_s * std::chrono::duration<double>(overlap).count() / static_cast<double>(ingresses * sampling);
      const auto count =
          sampling > 1 ? std::poisson_distribution<int>(mean)(random_) : static_cast<int>(flow.owed += mean);
      flow.owed -= sampling > 1 ? 0 : count;
      for (int left = count; left > 0; --left) {
        const auto host = static_cast<std::uint32_t>(flow.first + random_() % (flow.last - flow.first + 1));
        Packet packet{.kind = Packet::Kind::kIp,
                      .ip_bytes = flow.bytes,
                      .destination = Address::ipv4(0xC000'0200 + host),
                      .fields = flow.kind};
        packet.fields.source_port = flow.kind.source_port != 0 ? flow.kind.source_port : random_() % 60'000 + 1024;
        sampler.offer(packet, sampling);
      }
    }
    sampler.end_tick(now, now);
  }

  void look(Inquiry& inquiry, const Alert& alert, Time now) {
    const Inquiry::Look look{now, books.feed.laggard(alert, now).heard_until, 2048};
    const std::vector<Conviction> convictions = inquiry.judge(look);
    for (const Conviction& conviction : convictions) {
      books.recorder.convict(alert.subject(), conviction.prefix);
    }
    on_look(now, convictions);
    inquiry.make_room(look);
    first_calm = !first_calm && inquiry.is_calm() ? now - kZero : first_calm;
    lease(convictions, inquiry.readings(), now);
  }

  void lease(std::span<const Conviction> convictions, std::span<const Conviction> readings, Time now) {
    Sightings sightings{.heard = Heard{kZero, now}};
    for (const std::span<const Conviction> floods : {convictions, readings}) {
      std::ranges::transform(floods, std::back_inserter(sightings.verdicts),
                             [](const auto& it) { return Verdict{it}; });
    }
    lessor.take(std::move(sightings), now);
    lessor.issue({now});
    lessor.tell_hearing(now);
    board.prune_leases(now);
    for (auto& [name, ban] : banned) {
      if (!ban.lifted && board.leases_of({ban.verdict.prefix}).empty()) {
        ban.lifted = now - kZero;
      }
    }
    for (const Conviction& conviction : convictions) {
      if (!board.leases_of({conviction.prefix}).empty()) {
        Banned& ban = banned.try_emplace(conviction.prefix.to_string(), Banned{now - kZero, 0s}).first->second;
        ban.times += std::exchange(ban.lifted, std::nullopt) ? 1 : 0;
        ban.verdict = conviction;
      }
    }
  }

  std::mt19937 random_;
  Time now_ = kZero;
  std::deque<Ingress> ingresses_;
  std::vector<std::uint16_t> ids_;
  Configuration configuration_;
  std::deque<Batch> on_the_way_;
  Time metered_;
};

inline constexpr const char* kVictim = "192.0.2.7/32";
inline constexpr Rate kHighLimit{.packets_per_s = 100'000};

}  // namespace tallycast::detector
