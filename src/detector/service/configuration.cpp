#include "detector/service/configuration.hpp"

#include "detector/ingest/change_file.hpp"

namespace tallycast::service {

Configuration Configuration::load(const Settings& settings) { return load(settings, settings.load_base_prefixes()); }

Configuration Configuration::load(const Settings& settings, const ingest::PrefixTable& known) {
  Configuration read{std::make_shared<const ingest::PrefixTable>(load_changes(known, settings.changes_file)),
                     RulesFile::load(settings)};
  read.compiled = read.rules.compile(*read.table);
  return read;
}

}  // namespace tallycast::service
