# An export took a translation for a transcript

See [the empty cell](empty_text_cell_strips_export_of_transcripts.md), which has the same cause.
