# A release lacked encodings

**Found** at 76a84ced6 by two models, which tested outside formats and the operator's tools (operate-6). A release refused `--encoding MacRoman` and `windows-1256`, which the source build takes.

**Cause.** Its runtime was linked without `jdk.charsets`, which no code names, since Java finds it as a service.

**Fix.** The module is linked. **Test.** `.ci/release` looks for it in the unpacked runtime.
