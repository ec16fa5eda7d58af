tallycast_test(wire_test tallycast_library OpenSSL::Crypto)
