# A value could rewrite the operator's terminal

2027-01-09

**How it showed.** A tester stored `open`, the code that erases a line, and `closed`. `keelhaul get` showed `closed`.

**Cause.** Lists quote a value, but a single one is printed raw, so that a script gets its bytes. `--json` had a smaller hole: package json leaves DEL, the controls from U+0080 on, and the marks that reverse text as they are.

**Fix.** On a terminal, a single value is quoted if it has anything but text, tabs and line feeds. JSON escapes the same characters wherever it goes, which changes no decoded value.

**Test.** `TestAValueIsTextOnATerminalAndExactInAPipe`.
