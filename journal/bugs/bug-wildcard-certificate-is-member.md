# A wildcard certificate of the CA was a member

**Found by** an independent check on real processes.

**Symptom.** The holder of a certificate for `*.jorvik.internal` started a gateway without tokens, and listed the unredeemed coupons.

**Cause.** `VerifyHostname` and `VerifyOptions.DNSName` match wildcards.

**Fix.** `checkMemberName` compares the certificate's DNS names with `member.jorvik.internal`. The acceptor, the dialer and a process's check of its own certificate all call it.

**Cost.** A cluster whose members have only a wildcard needs new certificates before it is upgraded.

**Tests.** `TestWildcardCertificateIsNoMember`.
