#include "detector/routes/exabgp_bridge.hpp"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <fstream>
#include <functional>
#include <iostream>
#include <string>
#include <utility>
#include <vector>

#include "detector/prefixes/text.hpp"
#include "detector/routes/speaker.hpp"

namespace tallycast::detector {
namespace {

constexpr int kPollMilliseconds = 50;

/// False at the end of the input.
bool read_lines(int file, std::string& text, const std::function<void(std::string_view)>& handle) {
  std::array<char, 65536> buffer{};
  const ssize_t size = ::read(file, buffer.data(), buffer.size());
  text.append(buffer.data(), std::max<ssize_t>(size, 0));
  std::size_t start = 0;
  for (std::size_t end = 0; (end = text.find('\n', start)) != std::string::npos; start = end + 1) {
    handle(std::string_view(text).substr(start, end - start));
  }
  text.erase(0, start);
  return size != 0;
}

/// False if the parent may be a wrapper, which ends while ExaBGP goes on.
bool is_child_of_exabgp() {
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", ::getppid())), name);
  return name == "exabgp";
}

/// Whether the line has `words`, and then the id of a process that has ended.
bool names_ended_process(std::string_view line, std::string_view words) {
  pid_t process = 0;
  return line.starts_with(words) && absl::SimpleAtoi(std::string(line.substr(words.size())), &process) &&
         ::getpgid(process) < 0;
}

/// When a bridge dies, ExaBGP keeps its routes and starts another, which has to know them in order to withdraw them.
/// So they are listed in shared memory, which like ExaBGP's routes lasts no longer than the host runs.
class LeftRoutes {
 public:
  explicit LeftRoutes(const std::filesystem::path& pipe)
      : name_(fmt::format("/tallycast-bridge-1-{}-{}", ::geteuid(),
                          sha256_hex({std::as_bytes(std::span(pipe.native()))}))),
        head_(fmt::format("exabgp {} bridge {}\n", ::getppid(), ::getpid())) {
    head_ += is_child_of_exabgp() ? fmt::format("{}{}\n", kHolder, ::getppid()) : "";
  }

  /// The routes of an ExaBGP that has ended are gone, so equal ones in the next are the operator's.
  void read(const std::function<void(std::string_view)>& handle) const {
    if (const auto lines = lines_of(name_); lines.size() < 2 || !names_ended_process(lines[1], kHolder)) {
      std::ranges::for_each(lines, handle);
    }
  }

  void write(const std::string& routes) {
    if (std::exchange(written_, routes) == routes) {
      return;
    }
    const std::string text = head_ + routes;
    if (routes.empty()) {
      ::shm_unlink(name_.c_str());
    } else if (const Descriptor file = open(name_, O_CREAT);
               ::write(file.fd(), text.data(), text.size()) != std::ssize(text) ||
               ::ftruncate(file.fd(), std::ssize(text)) != 0) {
      std::cerr.clear();
      std::cerr << "tallycast: cannot write /dev/shm" << name_ << ", so restart ExaBGP if this process dies\n";
    }
  }

 private:
  /// Starts the second line, where it is sure which process holds the routes.
  static constexpr std::string_view kHolder = "held by ";

  /// Another user's file is never used, since it could name any route.
  static Descriptor open(const std::string& name, int flags) {
    Descriptor file(::shm_open(name.c_str(), O_RDWR | flags, 0600));
    struct stat status{};
    return ::fstat(file.fd(), &status) == 0 && status.st_uid == ::geteuid() ? std::move(file) : Descriptor();
  }

  static std::vector<std::string> lines_of(const std::string& name) {
    std::vector<std::string> lines;
    std::string text;
    const Descriptor file = open(name, 0);
    while (file.fd() >= 0 && read_lines(file.fd(), text, [&](std::string_view line) { lines.emplace_back(line); })) {
    }
    return lines;
  }

  std::string name_;
  /// The first lines, which a Speaker ignores.
  std::string head_;
  std::optional<std::string> written_;
};

Descriptor open_to_read(const std::filesystem::path& pipe) {
  std::error_code unreadable;
  if (!std::filesystem::is_fifo(pipe, unreadable) || ::access(pipe.c_str(), R_OK | W_OK) != 0) {
    throw Error(fmt::format("{} is not a named pipe that this user can open; make it with mkfifo", pipe.string()));
  }
  // With a writer of its own, it sees no end of file between the actors' commands.
  return Descriptor(checked(::open(pipe.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC), "cannot read " + pipe.string()));
}

/// False if ExaBGP ends first. To end this process instead would have ExaBGP start it again and again.
bool wait_for_turn(const Descriptor& pipe) {
  std::string ignored;
  while (!take_pipe(pipe)) {
    give_receipt(pipe, kRivalId, Receipt::kRefused);
    pollfd input{STDIN_FILENO, POLLIN};
    if (::poll(&input, 1, kPollMilliseconds) > 0 && !read_lines(STDIN_FILENO, ignored, [](std::string_view) {})) {
      return false;
    }
  }
  give_receipt(pipe, kRivalId, Receipt::kNone);
  return true;
}

void update_receipts(const Descriptor& pipe, std::map<std::uint64_t, Receipt>& given,
                     std::map<std::uint64_t, Receipt> due) {
  for (const auto& [id, receipt] : due) {
    if (const auto old = given.extract(id); old.empty() || old.mapped() != receipt) {
      give_receipt(pipe, id, receipt);
    }
  }
  for (const auto& [id, receipt] : std::exchange(given, std::move(due))) {
    give_receipt(pipe, id, Receipt::kNone);
  }
}

}  // namespace

void run_exabgp_bridge(const std::filesystem::path& pipe) {
  const Descriptor input = open_to_read(pipe);
  if (!wait_for_turn(input)) {
    return;
  }
  // ExaBGP sets this for its processes once it has found the pipes of exabgpcli.
  const char* const cli = std::getenv("exabgp_cli_pipe");  // NOLINT(concurrency-mt-unsafe)
  Speaker speaker(cli != nullptr && *cli != '\0');
  LeftRoutes bequest(std::filesystem::canonical(pipe));
  bequest.read([&](std::string_view line) { speaker.inherit(line, Clock::now()); });
  std::map<std::uint64_t, Receipt> given;
  std::string note;
  std::string commands;
  std::string answers;
  for (bool open = true; open && std::cout.flush();) {
    std::array files{pollfd{STDIN_FILENO, POLLIN}, pollfd{input.fd(), POLLIN}};
    ::poll(files.data(), files.size(), kPollMilliseconds);
    read_lines(input.fd(), commands, [&](std::string_view line) { speaker.take(line, Clock::now()); });
    if (files[0].revents != 0) {
      open = read_lines(STDIN_FILENO, answers, [&](std::string_view line) { speaker.hear(line); });
    }
    const std::string round = speaker.next_round(Clock::now());
    bequest.write(speaker.announcements());
    std::cout << round;
    if (std::string latest = speaker.note(Clock::now()); latest != note) {
      give_note(input, note = std::move(latest));
    }
    update_receipts(input, given, speaker.receipts());
  }
  // ExaBGP has ended, and its routes with it.
  bequest.write("");
}

}  // namespace tallycast::detector
