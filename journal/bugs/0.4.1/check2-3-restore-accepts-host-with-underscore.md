# check2-3: `restore` accepted a host that TLS cannot verify

- **Found by** a model tester, with `restore --topology` and hosts such as `labeljoin_n1`.
- **Symptom.** The command succeeded, and no node became ready (`SSLV3_ALERT_BAD_CERTIFICATE`).
- **Cause.** The fix of ops-4 put the check into `InitCommand`, and not into `ClusterDirectory`, which both commands use.
- **Fix.** `ClusterDirectory` checks the hosts of created and added nodes. `restore` refuses before it verifies the backup's files or copies any.
- **Test.** `ClusterDirectoryTest.refusesAHostWithAnUnderscoreOnlyWithTls`, which failed before the fix.
- **Cost.** A backup of an insecure cluster with such hosts needs `--insecure` or another topology.
