// Real captures and a real routing table, against TShark's answers. They are kept outside the project.
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <pcap/pcap.h>

#include <fstream>
#include <set>

#include "detector/inputs/ipfix/ipfix_decoder.hpp"
#include "detector/inputs/sflow.hpp"
#include "detector/prefixes/prefix_file.hpp"
#include "detector/prefixes/text.hpp"
#include "unit/detector/inputs/fixtures.hpp"
#include "unit/detector/inputs/flow_collector.hpp"

namespace tallycast::detector {
namespace {

using Row = std::map<std::string, std::string>;
using Scaled = std::pair<Packet, std::uint32_t>;

std::uint64_t number(const Row& row, const std::string& column) { return std::stoull(row.at(column)); }

class PublicData : public testing::Test {
 protected:
  void SetUp() override {
    if (!std::filesystem::exists(folder)) {
      GTEST_SKIP() << "the public test data is not at " << folder;
    }
  }

  [[nodiscard]] std::vector<Row> rows(std::string_view file) const {
    std::ifstream in(folder / file);
    std::string line;
    std::getline(in, line);
    const std::vector<std::string> names = absl::StrSplit(line, '\t');
    std::vector<Row> table;
    while (std::getline(in, line)) {
      const std::vector<std::string> cells = absl::StrSplit(line, '\t');
      table.emplace_back();
      for (std::size_t i = 0; i < names.size(); ++i) {
        table.back()[names[i]] = cells.at(i);
      }
    }
    EXPECT_FALSE(table.empty());
    return table;
  }

  /// Plays each capture in `shares` parts against `others` and the captures' destinations.
  void check_captures(PrefixList::Builder others, std::uint32_t shares) const {
    for (const Row& row : rows("expected-packets.tsv")) {
      others.add(Prefix::parse(row.at("top_dst")));
    }
    const PrefixTable table(std::move(others).finish());
    for (const Row& row : rows("expected-packets.tsv")) {
      SCOPED_TRACE(row.at("file"));
      Meter meter(table);
      for (std::uint32_t share = 0; share < shares; ++share) {
        const auto source = open_replay({.file = folder / row.at("file"), .share = share, .shares = shares});
        source->pull(Time{}, meter.tally());
        source->pull(Time{std::chrono::duration_cast<Duration>(
                         std::chrono::duration<double>(std::stod(row.at("span_s")) + 0.001))},
                     meter.tally());
        EXPECT_TRUE(source->finished());
      }
      EXPECT_EQ(meter.total(row.at("top_dst")), (Counts{number(row, "outer_ip_bytes"), number(row, "ip_packets")}));
      EXPECT_EQ(meter.counters().not_ip, number(row, "frames") - number(row, "ip_packets"));
    }
  }

  /// The datagrams are taken straight from the file, where each is in Ethernet, IP and UDP.
  [[nodiscard]] std::vector<Buffer> datagrams(const std::string& file) const {
    std::array<char, PCAP_ERRBUF_SIZE> cause{};
    const std::unique_ptr<pcap_t, decltype(&pcap_close)> in(pcap_open_offline((folder / file).c_str(), cause.data()),
                                                            &pcap_close);
    std::vector<Buffer> found;
    pcap_pkthdr* header = nullptr;
    const std::uint8_t* data = nullptr;
    while (in && pcap_next_ex(in.get(), &header, &data) == 1) {
      const Bytes frame(data, header->caplen);
      const Bytes datagram = frame.subspan(u16_at(frame, 12) == 0x86DD ? 62 : 42);
      found.emplace_back(datagram.begin(), datagram.end());
    }
    return found;
  }

  /// Sorted lines, one for each record: its destination, bytes, packets, sampling rate, and the age of its start in
  /// milliseconds.
  [[nodiscard]] std::string flows(const std::string& file) const {
    QuotaPool pool{FlowDefinitions::kMostBytes};
    const Measuring declared;
    FlowDecoder decoder(declared, pool, pool);
    std::multiset<std::string> lines;
    for (const Buffer& datagram : datagrams(file)) {
      const DecodedFlows decoded = decoder.decode(parse_ipfix(datagram).value(), 0);
      EXPECT_EQ(decoded.misfits, 0U);
      EXPECT_TRUE(decoded.unread.empty());
      for (const FlowRecord& record : decoded.records) {
        const auto [bytes, packets] = record.packet.counts(1);
        lines.insert(fmt::format("{} {} {} {} {}\n", record.packet.destination.to_string(), bytes, packets,
                                 record.rate.least, record.age.value_or(Duration{}) / std::chrono::milliseconds(1)));
      }
    }
    return absl::StrJoin(lines, "");
  }

  [[nodiscard]] std::vector<Scaled> samples(const std::string& file) const {
    std::vector<Scaled> found;
    for (const Buffer& datagram : datagrams(file)) {
      const SflowDatagram parsed = parse_sflow(datagram).value();
      EXPECT_EQ(parsed.lacking, 0U);
      for (FlowSample sample : parsed.samples) {
        sample.packet.captured = {};
        found.emplace_back(sample.packet, sample.rate);
      }
    }
    return found;
  }

  [[nodiscard]] Counts sflow_total(const std::string& file, std::string_view prefix) const {
    Meter meter(table_of(prefix));
    for (const auto& [packet, rate] : samples(file)) {
      meter.tally().count(packet, rate);
    }
    return meter.total(prefix);
  }

  std::filesystem::path folder = TALLYCAST_SOURCE_DIR "/../shared/data";
};

TEST_F(PublicData, CapturesSplitSixteenWaysAddUp) { check_captures({}, 16); }

TEST_F(PublicData, CapturesMatchAgainstTheRoutingTable) {
  const PrefixList routes = read_prefix_file(folder / "routing-table.txt.gz");
  EXPECT_EQ(routes.size(), 901'899U + 160'147U);
  PrefixList::Builder builder;
  for (std::size_t i = 0; i < routes.size(); ++i) {
    builder.add(routes[i]);
  }
  check_captures(std::move(builder), 1);
}

TEST_F(PublicData, TheMatcherIsRightAtTheEdgesOfRoutes) {
  const PrefixTable table(read_prefix_file(folder / "routing-table.txt.gz"));
  const Matcher matcher(table);
  for (std::uint32_t key = 0; key < table.keys(); key += 37) {
    const Address first = table.prefix_of(Key{key})->address();
    const Address before = first.family == Family::kIpv4
                               ? Address::ipv4(first.ipv4_bits() - 1)
                               : Address::ipv6(first.high - (first.low == 0 ? 1 : 0), first.low - 1);
    for (const Address& target : {first, before}) {
      ASSERT_EQ(matcher.match(target), table.longest_match(target).value_or(kNoKey)) << target.to_string();
    }
  }
}

TEST_F(PublicData, EverySflowSampleMatches) {
  std::map<std::string, std::size_t> expected_samples;
  for (const Row& row : rows("expected-sflow.tsv")) {
    SCOPED_TRACE(row.at("file") + " " + row.at("sample"));
    const auto [packet, rate] = samples(row.at("file")).at(number(row, "sample") - 1);
    EXPECT_EQ(rate, number(row, "sampling_rate"));
    EXPECT_EQ(packet.destination, address(row.at("outer_dst")));
    EXPECT_EQ(packet.ip_bytes, number(row, "length") + (row.at("length_kind") == "v6_plen" ? 40 : 0));
    ++expected_samples[row.at("file")];
  }
  for (const auto& [file, count] : expected_samples) {
    EXPECT_EQ(samples(file).size(), count) << file;
  }
}

TEST_F(PublicData, ASampleBehindTwoVlanTagsIsScaled) {
  EXPECT_EQ(sflow_total("sflow/data-qinq.pcap", "49.49.49.109"), (Counts{327'680, 4096}));
}

TEST_F(PublicData, SamplesWithNoEthernetHeaderCount) {
  EXPECT_EQ(sflow_total("sflow/data-sflow-raw-ipv4.pcap", "0.0.0.0/0"), (Counts{64, 2}));
}

// The digests are of the same lines, made from the fields of `tshark -2 -T pdml`.
TEST_F(PublicData, EveryFlowRecordMatches) {
  const std::vector<std::tuple<std::string, std::ptrdiff_t, std::string>> files{
      {"data+templates", 21, "d886cd334caec742"},
      {"datalink", 1, "d57cf26d7cd92f21"},
      {"ethernet-over-mpls-with-control-word", 10, "f7de2993a2a526e2"},
      {"iosxe-ipfix-sampling", 18, "ed283fb196f9ec11"},
      {"iosxe-ipfix-timestamps", 18, "a4329150eba8a13a"},
      {"iosxe-v9-sampling", 18, "6f50720113bb94dc"},
      {"juniper-cpid", 1, "c802625113cba912"},
      {"mpls", 2, "8feae70ed4c64c45"},
      {"multiplesamplingrates", 12, "85659f5e8053847a"},
      {"nfv5", 29, "06dc281d2124c59a"},
      {"nfv9", 4, "e010efac6fad7ce4"},
      {"samplingrate", 6, "cf08737f91fb5de4"},
  };
  for (const auto& [name, records, digest] : files) {
    const std::string lines = flows("flows/" + name + ".pcap");
    EXPECT_EQ(std::ranges::count(lines, '\n'), records) << name;
    EXPECT_THAT(sha256_hex({std::as_bytes(std::span(lines))}), testing::StartsWith(digest)) << name << "\n" << lines;
  }
}

// The test above checks what is decoded. This one goes on from there, under the rates that a survey proposes.
TEST_F(PublicData, EveryFlowExporterCountsItsArrivalsUnderItsDraft) {
  for (const auto& entry : std::filesystem::directory_iterator(folder / "flows")) {
    SCOPED_TRACE(entry.path().filename());
    const std::vector<Buffer> all = datagrams("flows" / entry.path().filename());
    RouterSurvey survey;
    survey.begin(kFlowsStart, std::chrono::minutes(1));
    for (const Buffer& bytes : all) {
      survey.hear({ExportProtocol::kIpfixOrNetflow, {}, 1, bytes}, kFlowsStart, [](const Address&) { return true; });
    }
    const std::string drafted = survey.findings(kFlowsStart).at(0).proposal.keys.at("sampling");

    Collector collector("0.0.0.0/0\n::/0");
    QuotaPool pool{FlowDefinitions::kMostBytes};
    FlowDecoder decoder(collector.declared, pool, pool);
    StatedRate rates;
    Counts expected;
    for (const Buffer& bytes : all) {
      for (const FlowRecord& record : decoder.decode(parse_ipfix(bytes).value(), 1).records) {
        rates.include(record.rate);
        const bool counts = record.passage.way != MeasuredWay::kDeparture || record.only_seems_to_depart();
        expected +=
            counts ? record.packet.counts(std::max(static_cast<std::uint32_t>(record.rate.least), 1U)) : Counts{};
      }
    }
    collector.declared.sampling = rates.is_known() ? Sampling::around(rates.least, rates.most) : Sampling{};
    EXPECT_EQ(drafted, rates.is_known() ? collector.declared.sampling.to_string() : kUntold);
    std::ranges::for_each(all, [&](const Buffer& bytes) { collector.take(bytes, kFlowsStart); });
    Counts counted = collector.meter.total("0.0.0.0/0");
    EXPECT_EQ(counted += collector.meter.total("::/0"), expected);
    EXPECT_EQ(collector.meter.counters().left_out_packets, 0U);
  }
}

}  // namespace
}  // namespace tallycast::detector
