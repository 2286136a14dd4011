# Install like any server

**Problem.** An operator unpacked an archive, and made the user and the service by hand. An app developer needed the sources for either library. The alerts fired in Prometheus and went nowhere.

| Option | |
|---|---|
| A Compose file with TLS, the mirror and a receiver | Not built. It needs an image and a place to publish it, and replaces the unit's sandbox with a second one to keep right |
| A source package on Debian's Java and jars | Not built. Debian 12 has no JDK 25, and the caches suit only the JVM that made them |
| **`dpkg-deb` around the release's own folder** | Chosen. The archive and the package hold the same bytes, 168 MB each, and are packed side by side |

- **It goes to `/opt/commons`,** so one unit serves both. But every jar in `dist/` is on the class path, so the package refuses to be installed over an unpacked archive.
- **The caches survive,** because dpkg keeps files' times. `SOURCE_DATE_EPOCH` would clamp them, and the service's user could not set them back, so it is unset. `.ci/package` checks as that user, for a command and for the node.
- **It enables nothing, and restarts only a running node.** A stopped one may have moved. Purging keeps the keys and the data.
- **Its version holds the commit's time,** since every release so far is 0.1.0.
- **The Java library is a Maven repository,** so its dependencies resolve as usual. Without npm a release is still made, as before, and says that it lacks the TypeScript library.
- **The service's backup leaves things out, and lists nothing.** The earlier list had once missed the files for TLS.
- **Mail is the receiver,** since every co-op has it. Alerts are grouped by name, so 1,584 proposals make one mail.

**Checked** by `.ci/package`, which runs beside the release's longer check and shares its build. Once, by hand: Maven resolved the library from that repository into an empty cache, npm installed the other,
and Debian 12's Prometheus and Alertmanager mailed a real node's alerts to a local server.

**Not run:** systemd itself, so neither the unit's sandbox nor the three calls of `systemctl` in the package's scripts; apt's resolution of dependencies; any processor but x86-64.

**Wrong guess.** `npm install libraries/x.tgz` does not install that file. It needs `./` in front.
