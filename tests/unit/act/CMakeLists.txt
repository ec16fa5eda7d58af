find_package(nlohmann_json REQUIRED)

tallycast_test(act_test tallycast_act tallycast_process nlohmann_json::nlohmann_json)
