tallycast_module(tallycast_process tallycast_library fmt::fmt)
