# Kills during an outage failed a sound jar

**How it showed.** In the simulator, a job's function called a service that was down, so its batch was tried again every second. One try in eight had its worker killed during that call.
After the third kill the job was failed for ending its workers.

**Cause.** [Trails](C3-ends-without-a-trace.md) count on kills not finding one record three times. But a job in an outage is on the same record in every try, and the ends added up for as long as the outage lasted.

**Fix.** A try that reports a failure and [ends no worker](N85-outage-excused-a-killer.md) has lived. Ends before it and after it do not add up.

**Cost.** A job that kills on one record and meets an outage on another may end more workers before it is failed, if the outage cuts tries short before that record while no ended worker has been started again.

**Test.** `UntracedEndsTest.killsDuringAnOutageFailNoJob`.
