add_library(quorate_simulated_file_system STATIC simulated_file_system.cc)
target_include_directories(quorate_simulated_file_system PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(quorate_simulated_file_system PUBLIC quorate_log)

quorate_add_tests(quorate_simulated_file_system)
quorate_add_fuzzer(log_fuzzer quorate_simulated_file_system)
if(TARGET log_fuzzer)
  file(GLOB corpus_files CONFIGURE_DEPENDS corpus/*)
  add_test(NAME log_fuzzer_corpus COMMAND log_fuzzer ${corpus_files})
endif()

add_executable(log_benchmark log_benchmark.cc)
target_link_libraries(log_benchmark PRIVATE quorate_log)
