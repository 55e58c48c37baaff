# G3: health checks and `status` lied

**How it showed.** A leader that was cut off answered 200 to `/health/leader` beside its successor. A coordinator was ready without the metastore. `status` without
certificates reported a healthy cluster's majority as lost, and exited 0.

**Cause.** Both checks asked only the coordinator itself. A plain client and a TLS server each wait for the other to speak, which looks like silence.

**Fix.** Both checks read the leader's entry through a majority, within 2 s (`MetastorePulse`). When no member answers a client without certificates, `status`
tries a TLS handshake, and fails by name if one shows a certificate.

**Cost.** One read of the metastore for each check, and never more than one at a time. While the metastore elects a leader for over 2 s, no coordinator is ready.

**Tests.** `GuardsTest.aCoordinatorWithoutTheMetastoreNeitherLeadsNorIsReady` and `statusWithoutCertificatesIsAnError`, `HealthPortTest.aNodeThatIsCutOffIsAliveAndNotReady`.
