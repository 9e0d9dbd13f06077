# Leads about imports that changed nothing

- **A stranger's manifest can import any audio that the importer can read.** Hidden audio outside the corpus was refused in nine forms: a Kaldi path and archive, `..` with times, a Lhotse cut, a fairseq root, a zip, Parquet, NeMo and a link.
  Audio that is not hidden was imported in all nine, as the manual says. Such a line cannot be told from an ordinary manifest with absolute paths.
- **`--id-column` is ignored for Common Voice**, **a "Total" row becomes a sample** and **a supervision clears `speaker`** no longer show. Each has its file in `bugs/`.
- **Other defaults in a correction.** A Kaldi directory with fewer files, a NeMo line with fewer keys and Parquet audio with no path each kept the columns that they did not give.
- **Under Lightning, with loaders that are reloaded every two or three epochs,** a resume at an epoch's end left an epoch empty in a random search. The manual asks for a reload at each epoch. It was not traced.
