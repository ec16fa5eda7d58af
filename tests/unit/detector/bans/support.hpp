// Folders, pipes and waiting, for the tests of actions.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <functional>
#include <initializer_list>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "detector/prefixes/prefix_table.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {

using std::chrono_literals::operator""h;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

inline std::vector<Prefix> prefixes(std::initializer_list<const char*> texts) {
  std::vector<Prefix> parsed;
  for (const char* text : texts) {
    parsed.push_back(Prefix::parse(text));
  }
  return parsed;
}

inline std::shared_ptr<const PrefixTable> table_of(std::initializer_list<const char*> texts) {
  return std::make_shared<PrefixTable>(PrefixList(prefixes(texts)));
}

inline Key key_of(const PrefixTable& table, const char* text) { return table.find(Prefix::parse(text)).value(); }

inline bool eventually(const std::function<bool()>& condition) {
  for (const Time deadline = Clock::now() + 30s; Clock::now() < deadline; std::this_thread::sleep_for(5ms)) {
    if (condition()) {
      return true;
    }
  }
  return false;
}

inline std::vector<std::string> lines_of(const std::filesystem::path& file) {
  std::vector<std::string> lines;
  std::ifstream stream(file);
  for (std::string line; std::getline(stream, line);) {
    lines.push_back(line);
  }
  return lines;
}

class Folder {
 public:
  Folder() {
    std::string name = std::filesystem::temp_directory_path() / "tallycast-act-XXXXXX";
    path_ = ::mkdtemp(name.data());
  }
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;
  ~Folder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  std::filesystem::path operator/(const std::string& name) const { return path_ / name; }

  /// A shell script that runs in this folder.
  std::filesystem::path script(const std::string& name, const std::string& body) const {
    std::ofstream(path_ / name) << "#!/bin/sh\ncd " << path_ << "\n" << body << "\n";
    std::filesystem::permissions(path_ / name, std::filesystem::perms::owner_all);
    return path_ / name;
  }

  std::filesystem::path pipe(const std::string& name) const {
    ::mkfifo((path_ / name).c_str(), 0600);
    return path_ / name;
  }

 private:
  std::filesystem::path path_;
};

}  // namespace tallycast::detector
