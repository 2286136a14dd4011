# The calculator died of the user's Java options

**Found** at 76a84ced6 by a model that tested outside formats. With `JAVA_TOOL_OPTIONS=-XX:+UseG1GC`, every workbook with a formula was refused.

**Cause.** The process that evaluates formulas inherited that variable, and has a collector and a heap of its own, so its JVM did not start.

**Fix.** `FormulaCheck` takes the three variables of options out of its environment. Leaving out its own options would have given up its limit of memory.

**Test.** `SheetKindsTest.formulasAreEvaluatedWhateverCollectorTheUserHasChosen`.
