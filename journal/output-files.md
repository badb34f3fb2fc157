# A command replaces only its own kind of file

`calibrate --output night1.jsonl night2.jsonl` replaced a recording with YAML. The check compared the output with the inputs, and the
mistake had removed that file from the inputs. A shell pattern after `--report`, `--measurements` or `generate --output` did the same,
and the HTML page and the ground truth were written under names that the user never typed.

| Option | Verdict |
|---|---|
| Refuse every existing file, with a `--force` | Breaks each script that runs twice, and a habitual `--force` protects nothing. |
| Check the file extension | A trace may be named `.json`, like a report. |
| Keep a backup | Leaves files behind, and the second run destroys the backup. |
| **Replace a file only if its first kilobyte shows the same kind of output** | Built in `OutputFiles`. It recognizes the outputs of earlier releases too. |

Traces have no header, and a recording looks like a generated trace. So `generate` replaces one only if a ground truth that is at least
as new lies beside it. `generate recorded` writes none, so it accepts its earlier output only if that is byte for byte the same.
