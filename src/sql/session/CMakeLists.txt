quorate_add_module(quorate_sql_routines quorate_sql_subscription quorate_sql_upgrade)
set_source_files_properties(settings/setting_definitions.cc PROPERTIES COMPILE_DEFINITIONS
                            QUORATE_VERSION="${PROJECT_VERSION}")
