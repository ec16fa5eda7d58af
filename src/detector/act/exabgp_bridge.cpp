#include "detector/act/exabgp_bridge.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>

#include <array>
#include <chrono>
#include <functional>
#include <iostream>
#include <set>
#include <string>
#include <utility>

#include "runtime/descriptor.hpp"
#include "tallycast/types.hpp"

namespace tallycast::act {
namespace {

/// Asking needs nothing in ExaBGP's configuration, and works for a bridge that starts after the session did.
constexpr std::string_view kQuestion = "show neighbor summary";
constexpr auto kQuestionInterval = std::chrono::milliseconds(250);
/// Well above the time that ExaBGP takes to work through a thousand routes.
constexpr auto kAnswerLimit = std::chrono::seconds(10);

/// False at the end of the input.
bool read_lines(int file, std::string& text, const std::function<void(std::string_view)>& handle) {
  std::array<char, 4096> buffer{};
  const ssize_t size = ::read(file, buffer.data(), buffer.size());
  text.append(buffer.data(), std::max<ssize_t>(size, 0));
  for (std::size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1)) {
    handle(std::string_view(text).substr(0, end));
  }
  return size != 0;
}

Descriptor open_to_read(const std::filesystem::path& pipe) {
  // With a writer of its own, it sees no end of file between the actors' commands.
  return Descriptor(checked(::open(pipe.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC), "cannot read " + pipe.string()));
}

class Bridge {
 public:
  explicit Bridge(std::filesystem::path path) : path_(std::move(path)) {
    std::error_code unreadable;
    if (!std::filesystem::is_fifo(path_, unreadable) || ::access(path_.c_str(), R_OK | W_OK) != 0) {
      throw Error(fmt::format("{} is not a named pipe that this user can open; make it with mkfifo", path_.string()));
    }
  }

  void run() {
    for (bool open = true; open && std::cout.flush();) {
      std::array files{pollfd{STDIN_FILENO, POLLIN}, pollfd{pipe_.fd(), POLLIN}};
      ::poll(files.data(), files.size(), kQuestionInterval.count() / 5);
      if (files[1].revents != 0) {
        read_lines(pipe_.fd(), commands_, [this](std::string_view line) { pass_on(line); });
      }
      if (files[0].revents != 0) {
        open = read_lines(STDIN_FILENO, answers_, [this](std::string_view line) { hear(line); });
      }
      const Time now = Clock::now();
      if (now - heard_ > kAnswerLimit) {
        go_down();
      }
      if (now - asked_ > (answered_ ? Duration(kQuestionInterval) : Duration(kAnswerLimit))) {
        // An answer is a heading and a line for each neighbour, with no end mark unless acknowledgments are on.
        if (!std::exchange(established_, false) && answered_) {
          go_down();
        }
        std::cout << kQuestion << '\n';
        asked_ = now;
        answered_ = false;
      }
    }
  }

 private:
  void hear(std::string_view line) {
    heard_ = Clock::now();
    if (line.starts_with("Peer ")) {
      answered_ = true;
      asked_ = heard_;
    } else if (line.find(" established ") != std::string_view::npos) {
      established_ = true;
      if (pipe_.fd() < 0) {
        pipe_ = open_to_read(path_);
      }
    } else if (line == "error") {
      std::cerr << "tallycast: ExaBGP refused a command; its log says why\n";
    }
  }

  void pass_on(std::string_view command) {
    constexpr std::string_view kAnnounce = "announce ";
    const std::string route(
        command.substr(0, command.find(" community ")).substr(std::min(kAnnounce.size(), command.size())));
    if (command.starts_with(kAnnounce)) {
      routes_.insert(route);
    } else {
      routes_.erase(route);
    }
    std::cout << command << '\n';
  }

  /// Otherwise ExaBGP would send them when a session returns, however long ago their attacks ended.
  void go_down() {
    pipe_ = {};
    commands_.clear();
    for (const std::string& route : std::exchange(routes_, {})) {
      std::cout << "withdraw " << route << '\n';
    }
  }

  std::filesystem::path path_;
  Descriptor pipe_;
  std::string commands_;
  std::string answers_;
  std::set<std::string> routes_;
  Time asked_;
  Time heard_;
  bool answered_ = true;
  bool established_ = false;
};

}  // namespace

void run_exabgp_bridge(const std::filesystem::path& pipe) { Bridge(pipe).run(); }

}  // namespace tallycast::act
