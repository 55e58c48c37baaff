# N52: a record that names an unknown class still failed a job

[K5](K5-outages-became-rejects.md) has since replaced the guessing that this entry describes.

**How it showed.** A function calls `Class.forName` with a field of its record, or an object stream reads a proxy with a damaged interface name. One such record failed the job, also after `resume`. ef2796fd rejected it.

**Cause.** A `ClassNotFoundException` was put down to the record only behind a parser's complaint, or from an object stream's plain class.

**Fix.** It is also the record's if its text has the class's full name, or if it comes from a proxy's descriptor. The JVM reports a malformed name such as `shop..Sale` with slashes, so those count as dots.

**What stays.** A name that the function puts together, or that a binary format of another library holds, looks like a class that the jar lacks. The job fails before any wrong row, and an upgrade that throws `RejectedException` goes on.
`Class.forName("shop." + type)` and `Class.forName(driver)` throw the same exception from the same calls, and only the job's author knows whether the jar should have had the class. Rejecting both is what [W8](W8-faults-as-rejects.md) was.

**Cost.** None for a record that does not throw.

**Tests.** `ErrorsTest.soIsAProxysInterfaceThatOnlyTheRecordNames`, `soIsAClassThatAFunctionLooksForByTheNameInItsRecord` and `soIsANameThatNoClassCanHave`. `soIsANameThatAFunctionPutsTogether` is expected to fail.
