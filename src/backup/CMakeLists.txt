find_package(CURL REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(pugixml REQUIRED)

quorate_add_module(quorate_server CURL::libcurl OpenSSL::Crypto pugixml::pugixml)
