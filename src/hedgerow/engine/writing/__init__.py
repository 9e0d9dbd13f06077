"""Planning an import or an attach. Start at `writes`."""
