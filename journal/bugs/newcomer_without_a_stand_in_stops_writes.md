# A newcomer with no stand-in stops writes

See [the faults that remain while a machine is added](readded_machine_takes_writes_if_its_mate_is_silent.md).
