find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

quorate_add_module(quorate_common)

add_executable(quorate-emulator main.cc)
target_link_libraries(quorate-emulator PRIVATE quorate_emulator CLI11::CLI11
                                               nlohmann_json::nlohmann_json)
install(TARGETS quorate-emulator)
