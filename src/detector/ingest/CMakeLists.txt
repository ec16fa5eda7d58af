find_package(ZLIB REQUIRED)
pkg_check_modules(PCAP REQUIRED IMPORTED_TARGET GLOBAL libpcap)

tallycast_module(tallycast_ingest tallycast_library fmt::fmt absl::flat_hash_map absl::strings ZLIB::ZLIB
                 PkgConfig::PCAP OpenSSL::Crypto)
