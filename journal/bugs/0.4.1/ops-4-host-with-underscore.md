# ops-4: with TLS, a host with an underscore was accepted, and no peer could connect to it

- **Found by** a model tester, with `nodes replace n2 --host labeljoin_2`.
- **Symptom.** The live node was retired, and its replacement stayed down.
- **Cause.** The JDK's host name check takes only the names of RFC 1123. `nodes replace` allowed more, and `init` checked nothing.
- **Fix.** With TLS, both refuse such a host before they change anything. Without TLS it works as before.
- **Rejected, by reasoning.** A check of our own for peers would leave every Java client unable to reach that scorer.
- **Test.** `TlsHostTest` compares the rule with the JDK's on 5,000 generated names.
- **Cost.** None.
