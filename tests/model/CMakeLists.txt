if(QUORATE_SANITIZERS)
  return()
endif()

# Bounds that keep each exhaustive search within a minute.
set(restart_bounds -DMAX_EPOCH=4 -DMAX_LENGTH=3 -DLOSES_DISK=0)
set(disk_loss_bounds -DMAX_EPOCH=3 -DMAX_LENGTH=3 -DLOSES_DISK=1)

function(add_model_test name)
  add_test(NAME model.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-model ${ARGN})
endfunction()

add_model_test(restart epoch_change holds ${restart_bounds})
add_model_test(disk_loss epoch_change holds ${disk_loss_bounds})
foreach(rule QUORUM HIGHEST_LOG EPOCH_RANK OPENING_ENTRY PROMISE_CHECK TRUNCATION DURABLE_PROMISE
             SYNC NEW_EPOCH_AFTER_RESTART)
  add_model_test(WITHOUT_${rule} epoch_change fails ${restart_bounds} -DWITHOUT_${rule})
endforeach()
foreach(rule NEW_INCARNATION STABLE_ADMISSION)
  add_model_test(WITHOUT_${rule} epoch_change fails ${disk_loss_bounds} -DWITHOUT_${rule})
endforeach()

set(three_nodes -DNODE_COUNT=3 -DOLD_NODES=7 -DNEW_NODES=7 -DMAX_EPOCH=3 -DMAX_LENGTH=3)
set(five_nodes -DNODE_COUNT=5 -DOLD_NODES=31 -DNEW_NODES=31 -DMAX_EPOCH=2 -DMAX_LENGTH=3)
set(added_node -DNODE_COUNT=5 -DOLD_NODES=15 -DNEW_NODES=31 -DMAX_EPOCH=2 -DMAX_LENGTH=3)
set(removed_node -DNODE_COUNT=4 -DOLD_NODES=15 -DNEW_NODES=7 -DMAX_EPOCH=3 -DMAX_LENGTH=2)
foreach(bounds three_nodes five_nodes added_node removed_node)
  add_model_test(rollback_${bounds} restart_rule holds ${${bounds}})
endforeach()
foreach(rule RULE_IN_ELECTIONS RULE_IN_STABILITY STABLE_VIEW BOOT_IN_VIEW EPOCH_OF_CONFIRMATION)
  add_model_test(WITHOUT_${rule} restart_rule fails ${three_nodes} -DWITHOUT_${rule})
endforeach()
add_model_test(WITHOUT_JOINT_QUORUM restart_rule fails ${added_node} -DWITHOUT_JOINT_QUORUM)
# Every new majority is an old one here, but a change in one step still loses a commit.
set(two_of_three_nodes -DNODE_COUNT=3 -DOLD_NODES=7 -DNEW_NODES=3 -DMAX_EPOCH=3 -DMAX_LENGTH=3)
add_model_test(rollback_two_of_three_nodes restart_rule holds ${two_of_three_nodes})
add_model_test(rollback_two_of_three_nodes_in_one_step restart_rule fails ${two_of_three_nodes}
               -DWITHOUT_JOINT_QUORUM)

add_model_test(sole_voter sole_voter holds)
foreach(rule STOP COMPARISON CONTACT)
  add_model_test(WITHOUT_${rule} sole_voter fails -DWITHOUT_${rule})
endforeach()

set(lock_bounds -DMAX_EPOCH=2 -DMAX_LENGTH=5)
add_model_test(lock_grants lock_grants holds ${lock_bounds})
foreach(rule CLAIM EPOCH_IN_CLAIM EXACT_INHERITANCE CERTIFICATION RELEASE_HISTORY REFERENCES HORIZON)
  add_model_test(WITHOUT_${rule} lock_grants fails ${lock_bounds} -DWITHOUT_${rule})
endforeach()

set(transfer_bounds -DMAX_EPOCH=2 -DMAX_LENGTH=7)
add_model_test(lock_transfers lock_transfers holds ${transfer_bounds})
foreach(rule TOKEN VERDICT NEW_TOKEN TOKEN_RESET)
  add_model_test(WITHOUT_${rule} lock_transfers fails ${transfer_bounds} -DWITHOUT_${rule})
endforeach()

add_model_test(pending_inserts pending_inserts holds -DMAX_LENGTH=6)
foreach(rule VALIDATION GRANT_POSITION PARENT_READ PARENT_WAIT CLAIM)
  add_model_test(pending_inserts_WITHOUT_${rule} pending_inserts fails -DMAX_LENGTH=6 -DWITHOUT_${rule})
endforeach()

add_model_test(row_rounds row_rounds holds)
foreach(rule NEW_ENTRIES OTHER_READS RETAINED_READS OLD_RELATIONS NEW_RELATIONS WITHDRAWN_WRITES
             WITHDRAWN_RECORDS LAST_VALIDATION)
  add_model_test(WITHOUT_${rule} row_rounds fails -DWITHOUT_${rule})
endforeach()
