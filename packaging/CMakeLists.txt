# The Debian package: both programs, systemd units, an example configuration and the manual.
install(TARGETS twinleaf twinleaf-bench DESTINATION bin)
install(FILES twinleaf-aggregator.service twinleaf-leaf.service DESTINATION /lib/systemd/system)
install(FILES twinleaf.sysusers DESTINATION lib/sysusers.d RENAME twinleaf.conf)
install(FILES twinleaf.toml DESTINATION /etc/twinleaf)
install(FILES ../README.md ../CHANGELOG.md DESTINATION share/doc/twinleaf)
install(FILES prometheus-alerts.yml grafana-dashboard.json DESTINATION share/doc/twinleaf/packaging)
install(DIRECTORY ../docs DESTINATION share/doc/twinleaf)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "Twinleaf maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Sharded SQL database that applications use as one MySQL server")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers, tzdata")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
    ${CMAKE_CURRENT_SOURCE_DIR}/conffiles ${CMAKE_CURRENT_SOURCE_DIR}/postinst
    ${CMAKE_CURRENT_SOURCE_DIR}/prerm)
include(CPack)
