find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_fuzzer\\.cc$")
add_library(quorate_simulation OBJECT ${sources})
target_link_libraries(quorate_simulation PUBLIC quorate_transaction quorate_memory_storage
                      quorate_simulated_file_system CLI11::CLI11)

add_executable(quorate-simulator)
target_link_libraries(quorate-simulator PRIVATE quorate_simulation)

quorate_add_fuzzer(peer_message_fuzzer quorate_replication quorate_memory_storage)

add_test(NAME simulator.replay COMMAND quorate-simulator --count 300 --check-replay --jobs 4)
set_tests_properties(simulator.replay PROPERTIES PROCESSORS 4)
file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/corpus)
add_test(NAME simulator.save_messages
         COMMAND quorate-simulator --count 6 --save-messages ${CMAKE_CURRENT_BINARY_DIR}/corpus)
# Sanitizers make a seed several times slower, and add nothing to the searches below.
if(QUORATE_SANITIZERS)
  return()
endif()

add_test(NAME simulator.seeds COMMAND quorate-simulator --count 10000 --jobs 4)
set_tests_properties(simulator.seeds PROPERTIES PROCESSORS 4)

foreach(scenario IN ITEMS datagrams slow-parts slow-failover noise replicas)
  add_test(NAME simulator.${scenario} COMMAND quorate-simulator --scenario ${scenario} --count 100
           --jobs 4)
  set_tests_properties(simulator.${scenario} PROPERTIES PROCESSORS 4)
endforeach()

add_test(NAME simulator.slow-hosts COMMAND quorate-simulator --scenario slow-hosts --count 8 --jobs 4)
set_tests_properties(simulator.slow-hosts PROPERTIES PROCESSORS 4)

function(add_planted_bug_test name scenario expected_properties)
  add_test(NAME simulator.${name} COMMAND quorate-simulator-mutated --scenario ${scenario}
           --expect ${expected_properties} --count 100000 --jobs 2)
  set_tests_properties(simulator.${name} PROPERTIES ENVIRONMENT QUORATE_PLANTED_BUG=${name}
                       PROCESSORS 2)
endfunction()

# The mutated objects take the place of the libraries' own, so the product has no switch for a bug.
find_package(Python3 3.11 REQUIRED)
set(generator_files ${CMAKE_CURRENT_SOURCE_DIR}/plant_bugs.py
                    ${CMAKE_CURRENT_SOURCE_DIR}/planted_bugs.toml)
set(generator ${Python3_EXECUTABLE} ${CMAKE_CURRENT_SOURCE_DIR}/plant_bugs.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${generator_files})
execute_process(COMMAND ${generator} cmake ${CMAKE_CURRENT_BINARY_DIR}/planted_bugs.cmake
                COMMAND_ERROR_IS_FATAL ANY)
include(${CMAKE_CURRENT_BINARY_DIR}/planted_bugs.cmake)

add_executable(quorate-simulator-mutated)
target_link_libraries(quorate-simulator-mutated PRIVATE quorate_simulation)
target_include_directories(quorate-simulator-mutated PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_options(quorate-simulator-mutated PRIVATE -Wno-parentheses)
foreach(file IN LISTS mutated_files)
  string(REPLACE / _ copy mutated_${file})
  add_custom_command(OUTPUT ${copy} COMMAND ${generator} ${file} ${copy}
                     DEPENDS ${generator_files} ${PROJECT_SOURCE_DIR}/src/${file})
  target_sources(quorate-simulator-mutated PRIVATE ${copy})
endforeach()
