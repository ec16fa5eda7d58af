// Traffic, the ingresses' samplers and one actor's inquiry, in simulated time.
#pragma once

#include <deque>
#include <functional>
#include <random>
#include <ranges>

#include "detector/attacks/case_record.hpp"
#include "detector/attacks/sample_poller.hpp"
#include "detector/bans/lessor.hpp"

namespace tallycast::act {

using namespace std::chrono_literals;
using ingest::Prefix;

inline constexpr Time kZero(std::chrono::hours(1));
inline constexpr Duration kTick = 10ms;
inline constexpr ingest::ParsedFields kHttps{6, 0x10, 443, 9};
inline constexpr ingest::ParsedFields kNtp{17, 0, 123, 9};
/// From random ports.
inline constexpr ingest::ParsedFields kSyn{6, 0x02, 0, 80};

/// Packets to the hosts of 192.0.2.0/24 from `first` to `last`.
struct Flow {
  unsigned first = 0;
  unsigned last = 0;
  double per_s = 0;
  Duration begin{};
  Duration end{};
  ingest::ParsedFields kind = kNtp;
  std::uint32_t bytes = 100;
  double owed = 0;
};

/// One flow record to a host of 192.0.2.0/24, which arrives `delay` after its end through ingress 3.
inline SampledTraffic flow_record(std::uint64_t packets, Duration begin, Duration end, Duration delay = {},
                                  std::uint32_t host = 7) {
  ingest::Sampler sampler;
  ingest::Packet packet{.kind = ingest::Packet::Kind::kIp,
                        .ip_bytes = 100,
                        .destination = ingest::Address::ipv4(0xC000'0200 + host),
                        .fields = kNtp};
  packet.rest_of_flow.packets = packets - 1;
  sampler.backdate(kZero + begin, kZero + end);
  sampler.offer(packet, 1);
  const Time now = kZero + end + delay;
  sampler.end_tick(now, now);
  const service::SampleCall call{3, {{0, Key{0}, std::nullopt, now - 1s, 125ms, 256, 256}}};
  const service::Json answer = service::answer_queries(service::encode_queries(call.queries, now), &sampler, now);
  return service::decode_reply(call, answer, now, now).value().by_ticket.at(0).second;
}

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
    std::deque<ingest::Sampler> samplers(ingresses);
    std::vector<std::optional<std::int64_t>> cursors(ingresses);
    const BanRules ban_rules{&policy, &config, &table, window};
    const detect::Alert alert{
        .id = 1, .key = Key{0}, .rule = "default", .limit = policy.limit, .started = kZero + alert_at};
    attack = {alert};
    Terms terms = ban_rules.terms_for(*table.prefix_of(Key{0}));
    terms.exempt_until = [this](const ingest::Prefix&) { return exempt_until; };
    Inquiry& inquiry = attack.inquiry.emplace(table.prefix_of(Key{0}), terms, alert);
    service::SamplePoller::Notes notes;
    lessor.configure({[ban_rules](const Prefix& victim, const std::string&) { return ban_rules.measures_for(victim); },
                      [](const Verdict&) { return ""; }, config.linger});
    Duration interval = 20ms;
    bool has_past = false;
    for (Time now = kZero, due = alert.started + interval; now < kZero + end; now += kTick) {
      for (ingest::Sampler& sampler : samplers) {
        tick(sampler, now);
      }
      if (published_per_s > 0) {
        inquiry.count(
            {now - kTick, now, Load::exactly(published_per_s * std::chrono::duration<double>(kTick).count(), 0)});
      }
      if (now < due || (now >= kZero + pause.first && now < kZero + pause.second)) {
        continue;
      }
      for (std::size_t i = 0; i < ingresses - blocked; ++i) {
        const Duration period = inquiry.terms().allowance.period;
        service::SampleCall call{
            static_cast<std::uint16_t>(i),
            {{0, Key{0}, cursors[i], alert.started - period, period / 8, samples, shares + notes.more_shares(0)}}};
        if (const auto past = service::SamplePoller::Notes(kZero).about_past(call.queries[0], inquiry);
            past && !has_past) {
          call.queries.push_back(*past);
        }
        const service::Json answer =
            service::answer_queries(service::encode_queries(call.queries, now), &samplers[i], now);
        const service::SampleReply reply = service::decode_reply(call, answer, now - round_trip, now).value();
        cursors[i] = reply.cursor;
        notes.take(reply, reply.by_ticket.at(0).second, inquiry);
        inquiry.hear(reply.by_ticket.at(0).second);
        if (reply.by_ticket.back().second.is_past) {
          inquiry.hear_past(reply.by_ticket.back().second);
        }
      }
      while (!flow_records.empty() && kZero + flow_records.begin()->first <= now) {
        inquiry.hear(flow_records.extract(flow_records.begin()).mapped());
      }
      has_past = has_past || inquiry.wants_past();
      look(inquiry, alert, now + lateness);
      interval = inquiry.in_a_hurry() ? 20ms : std::min<Duration>(2 * interval, 100ms);
      due = now + interval;
    }
    inquiry.examine();
    findings = *inquiry.findings();
    has_other_flood = inquiry.rest({}).has_value();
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
  std::size_t shares = 1024;
  std::size_t samples = 256;
  std::uint32_t sampling = 1;
  /// An exporter sends its samples this often.
  Duration batch = kTick;
  /// How much longer it says that it may have held them.
  Duration hold{};
  Duration round_trip = 2ms;
  /// How long an answer waits for the actor.
  Duration lateness{};
  /// The actor does not look between these times.
  std::pair<Duration, Duration> pause;
  Duration window = 20ms;
  Policy policy{.limit = {.bits_per_s = 60e6, .packets_per_s = 10'000}};
  ActionConfig config;
  ingest::PrefixTable table{ingest::PrefixList(std::vector{Prefix::parse("192.0.2.0/24")})};
  Board board;
  ExemptionEnds exemptions;
  Lessor lessor{1, board, exemptions, [stamp = std::uint64_t{0}](Time) mutable { return ++stamp; }};
  Time exempt_until = Time::min();
  /// Called at each look, once the inquiry has judged.
  std::function<void(Time, std::span<const Conviction>)> on_look = [](Time, std::span<const Conviction>) {};

  service::CaseState attack;
  std::map<std::string, Banned> banned;
  Findings findings;
  bool has_other_flood = false;
  std::map<std::pair<std::string, Time>, VictimRecord> records;
  std::optional<Duration> first_calm;

 private:
  void tick(ingest::Sampler& sampler, Time now) {
    const bool sends = (now - kZero) % batch == Duration::zero();
    sampler.backdate(now - batch - hold);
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
        ingest::Packet packet{.kind = ingest::Packet::Kind::kIp,
                              .ip_bytes = flow.bytes,
                              .destination = ingest::Address::ipv4(0xC000'0200 + host),
                              .fields = flow.kind};
        packet.fields.source_port = flow.kind.source_port != 0 ? flow.kind.source_port : random_() % 60'000 + 1024;
        sampler.offer(packet, sampling);
      }
    }
    sampler.end_tick(now, now);
  }

  void look(Inquiry& inquiry, const detect::Alert& alert, Time now) {
    const Inquiry::Look look{now, blocked == 0 ? now : Time{}, 2048};
    const std::vector<Conviction> convictions = inquiry.judge(look);
    if (now - alert.started < 400ms || inquiry.records().size() != open_) {
      inquiry.examine();
    }
    open_ = inquiry.records().size();
    for (const auto& [address, record] : inquiry.records()) {
      if (record.described == now) {
        records[{address.to_string(), record.began}] = record;
      }
    }
    on_look(now, convictions);
    inquiry.make_room(look);
    first_calm = !first_calm && inquiry.is_calm() ? now - kZero : first_calm;
    lease(convictions, inquiry.readings(), now);
  }

  void lease(std::span<const Conviction> convictions, std::span<const Conviction> readings, Time now) {
    Sightings sightings{.heard = detect::Heard{kZero, now}};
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
  std::size_t open_ = 0;
};

inline constexpr const char* kVictim = "192.0.2.7/32";
inline constexpr detect::Rate kHighLimit{.packets_per_s = 100'000};

}  // namespace tallycast::act
