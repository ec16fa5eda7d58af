#include "runtime/restored_folder.hpp"

#include <algorithm>
#include <vector>

#include "protocol/wire/records.hpp"
#include "runtime/cluster_file.hpp"
#include "runtime/folder.hpp"

namespace tallycast {
namespace {

/// Every record keeps its place, and any damage stays as it is.
std::string with_identity(Bytes file, ClusterId cluster) {
  Buffer out;
  while (const std::optional<Record> record = take_record(file)) {
    std::optional<Format> format = record->type == RecordType::kFormat ? parse<Format>(record->payload) : std::nullopt;
    if (format) {
      format->cluster = cluster;
    }
    append_record(out, record->type, format ? Bytes(serialize(*format)) : record->payload);
  }
  Writer(out).append(file);
  return {out.begin(), out.end()};
}

}  // namespace

std::filesystem::path settle_restore(const std::filesystem::path& path) {
  const std::filesystem::path mark = path / "restored";
  if (std::error_code unreadable; !exists(mark, unreadable)) {
    return path;
  }
  const Folder folder(path);
  const std::string text = read_secret_file(mark);
  const Digest digest = sha256(Buffer(text.begin(), text.end()));
  const ClusterId cluster{std::max(static_cast<std::uint32_t>(load<4>(digest.data())), 1U)};
  Buffer bytes;
  for (const std::filesystem::path& file :
       std::vector<std::filesystem::path>(std::filesystem::directory_iterator(path), {})) {
    // A file that cannot be read to its end must go on showing that.
    if (const std::string name = file.filename();
        (name == "checkpoint" || name.starts_with("log-")) && folder.read(name, bytes)) {
      replace_file(file, with_identity(bytes, cluster));
    }
  }
  folder.sync();
  std::filesystem::remove(mark);
  folder.sync();
  return path;
}

}  // namespace tallycast
