find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_package(tomlplusplus REQUIRED)

quorate_add_module(
  quorate_pgwire quorate_replication quorate_runtime quorate_sql quorate_transaction
  quorate_transport absl::symbolize Boost::headers nlohmann_json::nlohmann_json
  prometheus-cpp::core tomlplusplus::tomlplusplus)
target_compile_definitions(quorate_server PUBLIC QUORATE_VERSION="${PROJECT_VERSION}")

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS status_page.html)
file(READ status_page.html status_page)
file(CONFIGURE OUTPUT status_page.inc CONTENT "R\"html(@status_page@)html\"" @ONLY)
target_include_directories(quorate_server PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
