# The named credentials file was skipped under the shipped unit

**Found by** a review of the deployment files.

**Symptom.** With `ProtectHome=yes`, a server ignored `AWS_SHARED_CREDENTIALS_FILE`, and used the machine's role or no credentials.

**Cause.** minio-go 7.4.1 (`loadDefaultProfiles`) reads neither file if `~/.aws/config` gives any error but ENOENT, and its chain hides the error.

**Fix.** The named file is a provider of its own. If the process may not read it, the request fails and says so.

**Cost.** None.

**Test.** `TestNamedCredentialsFileIsUsedBesideAnInaccessibleHome`. It was not run under systemd.
