package storage

import "github.com/klauspost/compress/s2"

const (
	// maxSampleSize ends a sample of large cells early.
	maxSampleSize = 512 << 10
	// minCompressionGain is the share of its bytes that S2 must save for a run to use it. Compression
	// doubles the cost of writing a cell, and of looking it up (journal/storage-format-2.md).
	minCompressionGain = 0.125
)

// cellSample holds the first cells of a run.
type cellSample struct {
	cells []Cell
	// sharedSizes holds each cell's orderChecker.sharedSize.
	sharedSizes []int
	size        int
	checker     orderChecker
}

func (s *cellSample) addCell(cell Cell) error {
	if err := s.checker.checkCell(&cell); err != nil {
		return err
	}
	s.cells, s.sharedSizes = append(s.cells, cloneCell(cell)), append(s.sharedSizes, s.checker.sharedSize)
	s.size += len(cell.Key) + len(cell.Value)
	return nil
}

func (s *cellSample) isFull(cellCount int) bool {
	return len(s.cells) >= cellCount || s.size >= maxSampleSize
}

// chooseEncoding returns the run's templates, and whether to compress its blocks too.
// That pays if the records have many layouts, as identifiers of varying length give them.
func (s *cellSample) chooseEncoding() (templates *templateSet, isCompressed bool) {
	// The last cells are kept out of the training, so that they show how the templates fit the rest of the run.
	trainingCount := len(s.cells) - len(s.cells)/8
	records := make([][]byte, 0, trainingCount)
	for index, sharedSize := range s.sharedSizes[:trainingCount] {
		cell := &s.cells[index]
		records = append(records, appendRecord(make([]byte, 0, len(cell.Key)+len(cell.Value)+wordSize), cell, sharedSize))
		if sharedSize > 0 && index%3 == 0 {
			// Any cell may be the first of a block, which has its whole key.
			records = append(records, appendRecord(nil, cell, 0))
		}
	}
	encoder := blockEncoder{templates: trainTemplates(records)}
	var block, compressed []byte
	var plainSize, compressedSize int
	for index := trainingCount; index < len(s.cells); index++ {
		block = encoder.appendCell(block, &s.cells[index], 0, s.sharedSizes[index])
		if (len(s.cells)-index)%maxBlockCells == 1 {
			compressed = s2.Encode(compressed, block)
			plainSize, compressedSize, block = plainSize+len(block), compressedSize+len(compressed), block[:0]
		}
	}
	return encoder.templates, float64(compressedSize) < (1-minCompressionGain)*float64(plainSize)
}
