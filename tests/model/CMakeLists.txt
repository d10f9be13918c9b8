if(QUORATE_SANITIZERS)
  return()
endif()

# Bounds that keep each exhaustive search within a minute.
set(restart_bounds -DMAX_EPOCH=4 -DMAX_LENGTH=3 -DLOSES_DISK=0)
set(disk_loss_bounds -DMAX_EPOCH=3 -DMAX_LENGTH=3 -DLOSES_DISK=1)

function(add_model_test name)
  add_test(NAME model.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-model ${ARGN})
endfunction()

add_model_test(restart holds ${restart_bounds})
add_model_test(disk_loss holds ${disk_loss_bounds})
foreach(rule QUORUM HIGHEST_LOG EPOCH_RANK OPENING_ENTRY PROMISE_CHECK TRUNCATION DURABLE_PROMISE
             SYNC NEW_EPOCH_AFTER_RESTART)
  add_model_test(WITHOUT_${rule} fails ${restart_bounds} -DWITHOUT_${rule})
endforeach()
foreach(rule NEW_INCARNATION STABLE_ADMISSION)
  add_model_test(WITHOUT_${rule} fails ${disk_loss_bounds} -DWITHOUT_${rule})
endforeach()
