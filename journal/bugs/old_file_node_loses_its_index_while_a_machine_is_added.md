# A node with the old file loses its index while a machine is added (open)

See [the faults that remain while a machine is added](readded_machine_takes_writes_if_its_mate_is_silent.md).
