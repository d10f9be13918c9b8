find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_fuzzer\\.cc$")
add_library(quorate_simulation OBJECT ${sources})
target_link_libraries(quorate_simulation PUBLIC quorate_replication quorate_simulated_file_system
                      CLI11::CLI11)

add_executable(quorate-simulator)
target_link_libraries(quorate-simulator PRIVATE quorate_simulation)
