package storage

import "errors"

var errImportFinished = errors.New("import is already committed or aborted")

// runImporter builds a store in a temporary directory. A stream of cells becomes one run.
type runImporter struct {
	streamDecoder
	directory string
	owner     Owner
	// temporary is nil once the import has been committed or aborted.
	temporary *segmentDirectory
	writer    *runWriter
	received  map[uint64]segmentRecord
}

func (e *runEngine) Import(directory string, owner Owner) (Importer, error) {
	temporary, err := e.createTemporary(directory)
	if err != nil {
		return nil, err
	}
	importer := &runImporter{
		directory: directory, owner: owner, temporary: &segmentDirectory{engine: e, path: temporary}, received: map[uint64]segmentRecord{},
	}
	importer.startStream()
	return importer, nil
}

func (i *runImporter) startStream() {
	i.writer = newRunWriter(i.temporary, writeOptions{afterWrite: importBytes.Add, mayEvictRetired: true})
	i.streamDecoder = streamDecoder{
		addCell:  func(cell Cell) error { return i.writer.addCell(&cell) },
		segments: &segmentReceiver{writer: i.writer, received: i.received},
	}
}

func (i *runImporter) Restart() []byte {
	if i.temporary == nil {
		return nil
	}
	i.writer.abortRun()
	i.startStream()
	return i.segments.encodeProgress()
}

func (i *runImporter) Commit() error {
	if i.temporary == nil {
		return errImportFinished
	}
	temporary := i.temporary
	if err := i.writeStore(); err != nil {
		i.Abort()
		return err
	}
	i.temporary, i.err = nil, errImportFinished
	return temporary.engine.replaceDirectory(i.directory, temporary.path)
}

func (i *runImporter) writeStore() error {
	state, err := i.finishStream()
	if err != nil {
		return err
	}
	runs := make([]runRecord, 1)
	if i.firstType == frameManifest {
		runs, err = i.segments.finishRuns()
	} else {
		runs[0], err = i.writer.finishRun()
	}
	if err != nil {
		return err
	}
	return i.temporary.engine.writeManifest(i.temporary.path, manifest{&i.owner, state, runs})
}

func (i *runImporter) Abort() {
	if i.temporary != nil {
		i.writer.abortRun()
		i.temporary.engine.reclaimer.removeDirectory(i.temporary.path)
		i.temporary, i.err = nil, errImportFinished
	}
}
