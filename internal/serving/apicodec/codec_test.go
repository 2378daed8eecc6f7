package apicodec

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// fillMessage sets about three quarters of the fields, so that a field which the API gains is tested too.
func fillMessage(random *rand.Rand, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		number := random.Uint64() >> random.IntN(64)
		switch field := fields.Get(index); {
		case random.IntN(4) == 0:
		case field.IsMap():
			key := protoreflect.ValueOf(strings.Repeat("k", random.IntN(3))).MapKey()
			message.Mutable(field).Map().Set(key, protoreflect.ValueOf(strings.Repeat("v", random.IntN(140))))
		case field.IsList():
			for range random.IntN(4) {
				fillMessage(random, message.Mutable(field).List().AppendMutable().Message())
			}
		case field.Kind() == protoreflect.MessageKind:
			fillMessage(random, message.Mutable(field).Message())
		default:
			message.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
				protoreflect.StringKind: strings.Repeat(string(rune('a'+number%26)), random.IntN(140)),
				protoreflect.BoolKind:   true, protoreflect.EnumKind: protoreflect.EnumNumber(number % 5),
				protoreflect.Int32Kind: int32(number), protoreflect.Int64Kind: int64(number), protoreflect.Uint64Kind: number,
			}[field.Kind()]))
		}
	}
}

// compareDecoders requires that decode returns random messages of the type of expected, and fails where their encoding is cut.
func compareDecoders(t *testing.T, expected proto.Message, decode func([]byte) (proto.Message, error)) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		proto.Reset(expected)
		fillMessage(random, expected.ProtoReflect())
		data, err := proto.Marshal(expected)
		require.NoError(t, err)
		input := slices.Clone(data)
		actual, err := decode(input)
		clear(input) // gRPC reuses the buffer.
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)

		truncated := data[:random.IntN(len(data)+1)]
		_, err = decode(truncated)
		require.Equal(t, proto.Unmarshal(truncated, expected) != nil, err != nil)
	}
}

func TestBatchResultsEqualThoseOfTheStandardDecoder(t *testing.T) {
	compareDecoders(t, new(jorvikv1.BatchCancelOrdersResponse), func(data []byte) (proto.Message, error) {
		var results BatchResults
		err := results.UnmarshalVT(data)
		return &jorvikv1.BatchCancelOrdersResponse{Results: results}, err
	})
}

func TestPlacementResultsEqualThoseOfTheStandardDecoder(t *testing.T) {
	for _, reusesOutcomes := range []bool{false, true} {
		results := PlacementResults{ReusesOutcomes: reusesOutcomes}
		compareDecoders(t, new(jorvikv1.PlaceOrdersResponse), func(data []byte) (proto.Message, error) {
			return &results.PlaceOrdersResponse, results.UnmarshalVT(data)
		})
	}
}

func TestOutcomeOutlivesTheNextResponse(t *testing.T) {
	var results PlacementResults
	var outcomes []*jorvikv1.Outcome
	for commitTS := range uint64(2) {
		data, err := proto.Marshal(&jorvikv1.PlaceOrdersResponse{
			Results: []*jorvikv1.PlaceOrderResult{{Outcome: &jorvikv1.Outcome{CommitTs: 1 + commitTS}}},
		})
		require.NoError(t, err)
		require.NoError(t, results.UnmarshalVT(data))
		outcomes = append(outcomes, results.Results[0].Outcome)
	}
	require.Equal(t, []uint64{1, 2}, []uint64{outcomes[0].CommitTs, outcomes[1].CommitTs})
}

func TestMalformedNestedMessageIsAnError(t *testing.T) {
	require.Error(t, new(BatchResults).UnmarshalVT([]byte{0x0a, 6, 0x2a, 4, 0x1a, 2, 0x0a, 1}))
	require.Error(t, (&PlacementResults{ReusesOutcomes: true}).UnmarshalVT([]byte{0x0a, 4, 0x1a, 2, 0x22, 1}))
}
