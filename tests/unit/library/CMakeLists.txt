# In the other order the library is linked twice, which GNU ld refuses for objects that also hold code for -flto.
tallycast_test(library_test tallycast_process tallycast_testing)
