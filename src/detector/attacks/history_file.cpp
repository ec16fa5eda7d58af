#include "detector/attacks/history_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <system_error>

#include "detector/bans/checked_line.hpp"
#include "detector/bans/json_input.hpp"
#include "runtime/disk/file_keeper.hpp"

namespace tallycast::detector {
namespace {

/// Version 1 has entries for alerts alone, version 2 has no rates, and version 3 no checksums. Up to version 4, an
/// entry ends a hold after its flood.
constexpr unsigned kVersion = 5;
constexpr unsigned kLastUnchecked = 3;

}  // namespace

std::string HistoryFile::line_for(std::uint64_t serial, std::string_view attack) {
  return with_checksum(fmt::format(R"({{"version":{},"serial":{},"attack":{}}})", kVersion, serial, attack)) + '\n';
}

std::size_t HistoryFile::read(const std::function<void(std::uint64_t, Json&)>& take) {
  std::ifstream in(path_);
  if (!in && errno != ENOENT) {
    throw std::system_error(errno, std::generic_category());
  }
  in.exceptions(std::ios::badbit);
  // Only replace() gives a new file the right owner and mode.
  has_flaws_ = !in;
  lines_ = bytes_ = 0;
  std::size_t sound = 0;
  for (std::string text; std::getline(in, text) && !in.eof();) {
    ++lines_;
    bytes_ += text.size() + 1;
    const LineCheck check = take_checksum(text);
    has_flaws_ = has_flaws_ || check != LineCheck::kSound;
    try {
      Json line = parse_json<Json>(text);
      const auto version = line.at("version").get<std::uint64_t>();
      if (check != (version > kLastUnchecked ? LineCheck::kSound : LineCheck::kUnchecked)) {
        continue;
      }
      if (version > kVersion) {
        throw Error(fmt::format("cannot read {}: it has version {}, and this release reads up to {}", path_.string(),
                                version, kVersion));
      }
      take(line.at("serial"), line.at("attack"));
      ++sound;
    } catch (const Json::exception&) {
      has_flaws_ = true;
    }
  }
  return lines_ - sound;
}

void HistoryFile::append(std::string_view lines) {
  std::error_code error;
  if (const std::uintmax_t size = file_size(path_, error); error || size < bytes_) {
    has_flaws_ = true;
    throw Error(fmt::format("{} is missing or cut short", path_.string()));
  }
  resize_file(path_, bytes_, error);
  if (error || !(std::ofstream(path_, std::ios::app) << lines << std::flush)) {
    const int cause = error ? error.value() : errno;
    // A file that only another user may write can still be replaced.
    has_flaws_ = has_flaws_ || cause != ENOSPC;
    throw Error(fmt::format("cannot write {}: {}", path_.string(), std::generic_category().message(cause)));
  }
  lines_ += std::ranges::count(lines, '\n');
  bytes_ += lines.size();
}

void HistoryFile::replace(std::string_view lines) {
  FileKeeper::replace(path_, lines);
  lines_ = std::ranges::count(lines, '\n');
  bytes_ = lines.size();
  has_flaws_ = false;
}

}  // namespace tallycast::detector
