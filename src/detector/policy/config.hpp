// What is done about alerts.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "detector/policy/response.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::detector {

inline constexpr std::size_t kMaxActors = 4;
inline constexpr unsigned kMostAnnouncements = 1000;
/// With these, the orders fit into one cell of the register.
inline constexpr unsigned kMostBansByHand = 8192;
inline constexpr unsigned kMostExemptions = 16'384;
inline constexpr std::size_t kMostBytesOfAuthors = std::size_t{768} << 10U;

struct ScriptConfig {
  /// An absolute path. Empty: no script.
  std::filesystem::path path;
  /// After this long it is killed, with its children.
  Duration timeout = std::chrono::seconds(10);
};

struct ExabgpConfig {
  /// The named pipe that ExaBGP takes commands from. Empty: no announcements.
  std::filesystem::path pipe;
  Response blackhole{{"192.0.2.1", "100::1"}, {"65535:666"}};
  std::map<std::string, Response, std::less<>> responses;
  /// The traffic of a prefix shorter than this is never dropped. At least 8 and 16.
  unsigned shortest_v4 = 24;
  unsigned shortest_v6 = 48;
  /// At once, over the whole cluster.
  unsigned max_announcements = 20;
  /// Where nearly all of a victim's traffic is of one kind, drop only that kind. A group may have another response.
  /// That keeps the victim online. It is off because a router that takes no Flowspec would drop nothing. Turn it on
  /// once every router accepts such rules from ExaBGP. See journal/true-records.md.
  bool flowspec = false;

  /// The blackhole for an empty name. Null if there is none.
  [[nodiscard]] const Response* response(std::string_view name) const;
};

/// The replicas that may count a router.
struct RouterPlace {
  std::uint16_t owner = 0;
  std::optional<std::uint16_t> standby;
};
/// By each of the router's senders, as text, since its name may change as it moves.
using RouterPlaces = std::map<std::string, RouterPlace>;

/// The same on every replica. With no file, script or pipe, the cluster only watches.
struct ActionConfig {
  /// Actions are appended here, one JSON object a line. Empty: none.
  std::filesystem::path json_lines;
  ScriptConfig script;
  ExabgpConfig exabgp;
  /// The replicas that act, in order of preference. They must subscribe to everything.
  /// Empty: the first three that do, in different regions where there are several.
  std::vector<std::uint16_t> actors;
  /// How long each actor waits for the one before it.
  Duration takeover = std::chrono::milliseconds(500);
  /// An actor that reaches neither the witnesses nor most actors starts bans all the same. That protects new victims in
  /// a region that is cut off, and is off because the actor may then ban a host that was unbanned. Turn it on where a
  /// flood costs more than such a ban. See journal/grants.md.
  bool ban_alone = false;
  /// An address is banned once its traffic within this time has passed what its limit allows in this time.
  Duration confirm = std::chrono::seconds(1);
  /// How long a ban outlasts its flood. A blackhole hides the attack, so this sets how often it is let in again.
  Duration linger = std::chrono::seconds(60);
  /// By ingress, for the floods of those whose inputs need more.
  std::map<std::uint16_t, Duration> longer_lingers;
  RouterPlaces router_places;
  /// The paths as the rules file has them, which is the same on hosts that keep it in different folders.
  std::string script_text;
  std::string json_lines_text;

  [[nodiscard]] bool watch_only() const { return json_lines.empty() && script.path.empty() && exabgp.pipe.empty(); }
  /// `actors`, or its default, without the replicas that are retired.
  [[nodiscard]] std::vector<std::uint16_t> actors_in(const Cluster& cluster) const;
  /// Looks at no file, so that any host can check a configuration. Throws Error, naming the setting and the cause.
  void validate(const Cluster& cluster) const;
  /// Why the script could not run on this host, or empty.
  [[nodiscard]] std::string script_trouble() const;
};

}  // namespace tallycast::detector
