quorate_add_module(quorate_group quorate_certification quorate_locking quorate_log quorate_storage
                   quorate_transport)
