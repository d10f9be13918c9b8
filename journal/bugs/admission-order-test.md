# The test of the admission order failed now and then

**Found by.** CI, under AddressSanitizer.

**Symptom.** `AdmissionTest.SmallerCommitsPassLargerOnesThatWait` saw the larger commit get the lower sequence number.

**Cause.** The test was wrong. The queue orders admissions; two admitted threads then race to submit.

**Fix.** Two tests replace it. One keeps the commits, and requires that the small one passes both waiters. The other requests permits so large that the rate allows only one, and requires that the smaller, later request gets it.

**Cost.** None.

**Test.** `AdmissionTest.SmallCommitPassesLargerOnesThatWait` and `AdmissionTest.SmallerWaiterIsAdmittedBeforeAnEarlierLargerOne`.
