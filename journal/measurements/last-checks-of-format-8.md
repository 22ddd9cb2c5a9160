# The last checks of format 8

> **Checking.** New seeds, every bug's script and a clean clone, on the last build. No client got a wrong answer.
