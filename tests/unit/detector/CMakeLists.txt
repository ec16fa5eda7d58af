# Each folder tests the folder of src/detector with its name.
find_package(nlohmann_json REQUIRED)

tallycast_test(detect_test tallycast_detect FOLDERS alerts)
tallycast_test(ingest_test tallycast_ingest tallycast_process FOLDERS prefixes packets inputs)
tallycast_test(act_test tallycast_act tallycast_process nlohmann_json::nlohmann_json FOLDERS policy bans routes actor)
# The tests of proof/ read rules files.
tallycast_test(service_test tallycast_service tallycast_process
               FOLDERS proof config http revisions attacks prefix_map intake reports owners drops api node)
