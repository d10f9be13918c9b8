find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

include_directories(${PROJECT_SOURCE_DIR}/tests)

quorate_add_tests(quorate_transport quorate_emulator)

add_executable(transport_benchmark transport_benchmark.cc)
target_link_libraries(transport_benchmark PRIVATE quorate_transport quorate_emulator CLI11::CLI11
                                                  nlohmann_json::nlohmann_json)

quorate_add_fuzzer(packet_fuzzer quorate_transport)
