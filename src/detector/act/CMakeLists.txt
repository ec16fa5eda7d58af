find_package(nlohmann_json REQUIRED)

tallycast_module(tallycast_act tallycast_detect tallycast_ingest fmt::fmt absl::strings nlohmann_json::nlohmann_json)
